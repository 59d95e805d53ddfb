package io.causeline.engine.slice.link;

import io.causeline.engine.plan.Plan;
import io.causeline.engine.protocol.Announcement;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;

/**
 * Bounds the heap and the time that one slice's events take, which collections make a thousand
 * times those of its records.
 *
 * <p>Once the room is used up, each slot may take a part of what is left of a reserve. So the slots
 * that crowd the slice lose their further events, and those that have few lose none. All amounts
 * are parts of the room.
 */
final class CellRoom {
  private static final double RESERVE = 0.25;
  private static final double PART_OF_RESERVE = 0.25;

  /** Trying so many elements against patterns uses up the room too. It takes a few seconds. */
  private static final double TRIES_MAX = 40_000_000;

  private static final class OfSlot {
    double fromReserve;
    boolean isClosed;

    // Of the records that were left out.
    long count;
    long last;
    long from = Long.MAX_VALUE;
    long to;
  }

  private final CellWriter cells;
  private final Int2ObjectMap<OfSlot> bySlot = new Int2ObjectLinkedOpenHashMap<>();
  private double perByte;
  private double reserve;
  private double tried;

  /** Granted to the record at hand, whose cells are yet to be drafted. */
  private double promised;

  CellRoom(CellWriter cells) {
    this.cells = cells;
  }

  void beginSlice(long bytesMax) {
    perByte = 1.0 / (double) Math.max(1, bytesMax);
    reserve = RESERVE;
    tried = 0;
    promised = 0;
    bySlot.clear();
  }

  boolean isFull() {
    return used() > 1;
  }

  /** Whether it has left out events that more bytes might have saved. */
  boolean hasLackedBytes() {
    return tried < 1 && bySlot.values().stream().anyMatch(own -> own.count > 0);
  }

  private double used() {
    return (double) cells.draftBytes() * perByte + promised + tried;
  }

  /** Whether a slot has been refused, and so gets no further event of this slice. */
  boolean isClosed(int slot) {
    OfSlot own = bySlot.isEmpty() ? null : bySlot.get(slot);
    return own != null && own.isClosed;
  }

  boolean grantsBytes(int slot, long bytes) {
    double part = (double) bytes * perByte;
    boolean granted = grants(slot, part);
    promised += granted ? part : 0;
    return granted;
  }

  boolean grantsTries(int slot, int elements) {
    double part = elements / TRIES_MAX;
    boolean granted = grants(slot, part);
    tried += granted ? part : 0;
    return granted;
  }

  private boolean grants(int slot, double part) {
    if (used() + part <= 1) {
      return !isClosed(slot);
    }
    OfSlot own = of(slot);
    own.isClosed |= own.fromReserve + part > reserve * PART_OF_RESERVE;
    if (!own.isClosed) {
      own.fromReserve += part;
      reserve -= part;
    }
    return !own.isClosed;
  }

  /** Call it once all that was granted has been drafted. */
  void noteDrafted() {
    promised = 0;
  }

  /** Notes a record that may be an event of a closed slot. */
  void leaveOut(int slot, long record, long clock) {
    OfSlot own = of(slot);
    own.count += own.last == record ? 0 : 1;
    own.last = record;
    own.from = Math.min(own.from, clock);
    own.to = Math.max(own.to, clock);
  }

  private OfSlot of(int slot) {
    return bySlot.computeIfAbsent(slot, unused -> new OfSlot());
  }

  void announce(Plan plan, Announcements announcements) {
    bySlot.forEach(
        (slot, own) -> {
          if (own.count > 0) {
            String name = plan.slot(slot).name;
            announcements.add(
                new Announcement(
                    Announcement.Kind.NO_ROOM,
                    0,
                    own.from,
                    own.to,
                    name,
                    "",
                    own.count,
                    List.of()));
          }
        });
  }
}
