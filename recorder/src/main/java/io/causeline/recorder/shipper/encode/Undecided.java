package io.causeline.recorder.shipper.encode;

import io.causeline.recorder.fields.Definition;
import io.causeline.recorder.ring.Hold;
import io.causeline.recorder.ring.Losses;
import io.causeline.recorder.ring.RingReader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.LossCause;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Values;
import io.causeline.wire.batch.Actor;
import io.causeline.wire.batch.BatchWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The records that the sender has shipped undecided, until it has written their outcomes. See
 * {@link Hold}. A record that gets no outcome leaves unchecked only what rests on it.
 */
final class Undecided {
  private static final int RECORDS_MAX = 1 << 13;

  static final String KINDLESS = "an actor acted whose kind could not be told";

  /** One such record, with all that its outcome has to repeat. */
  static final class Entry {
    final long record;
    final long clock;
    final long firstSeq;
    final Actor actor = new Actor();
    final Object id;
    Role role;
    int flags;

    Entry(long record, long clock, long firstSeq, long identity, Role role, Object id, int flags) {
      this.record = record;
      this.clock = clock;
      this.firstSeq = firstSeq;
      actor.reset(firstSeq);
      actor.identity = identity;
      this.role = role;
      this.id = id;
      this.flags = flags;
    }
  }

  private final BatchWriter writer;
  private final Losses losses;
  private final NavigableMap<Long, Entry> bySlot = new TreeMap<>();

  /** The roles that amendments have given, so that a batch spells each out once. */
  private final List<Role> roles = new ArrayList<>();

  Undecided(BatchWriter writer, Losses losses) {
    this.writer = writer;
    this.losses = losses;
  }

  void add(long slot, Entry entry) {
    if (bySlot.isEmpty()) {
      roles.clear();
    } else if (bySlot.size() == RECORDS_MAX) {
      bySlot.pollFirstEntry();
    }
    bySlot.put(slot, entry);
  }

  /** Applies the amendment that the ring has just taken. Returns whether it wrote an outcome. */
  boolean amend(RingReader ring, long clock) {
    Entry entry = bySlot.get(ring.cause());
    if (entry == null) {
      return false;
    }
    entry.flags = ring.holdFlags();
    if (ring.definesReading()) {
      entry.role = Definition.decode(ring.payload.takeBytes(), roles, new HashMap<>()).role;
    }
    if (ring.has(Hold.UNDECIDED)) {
      return false;
    }
    bySlot.remove(ring.cause());
    return conclude(entry, clock);
  }

  /**
   * At a clean exit nothing can change any more, so records from this slot on stand as they are.
   * But nobody can know whether a handler that still runs would have stashed its message.
   */
  void concludeFrom(long slot, long clock) {
    bySlot.tailMap(slot).values().stream()
        .filter(entry -> (entry.flags & (Hold.TENTATIVE | Hold.WITHDRAWN)) != Hold.TENTATIVE)
        .forEach(entry -> conclude(entry, clock));
    bySlot.clear();
  }

  void save(ByteWriter out) {
    List<Role> distinct = bySlot.values().stream().map(entry -> entry.role).distinct().toList();
    out.varint(distinct.size());
    distinct.forEach(role -> role.write(out));
    out.varint(bySlot.size());
    bySlot.forEach(
        (slot, entry) -> {
          out.varint(slot).int64(entry.record).varint(entry.clock).varint(entry.firstSeq);
          out.int64(entry.actor.identity).varint(distinct.indexOf(entry.role));
          Values.write(out, entry.id);
          out.signed(entry.flags);
        });
  }

  void restore(ByteReader in) {
    roles.addAll(in.list(Role::read));
    for (int left = in.count(); left > 0; left--) {
      bySlot.put(
          in.varint(),
          new Entry(
              in.int64(),
              in.varint(),
              in.varint(),
              in.int64(),
              roles.get(in.count()),
              Objects.requireNonNull(Values.read(in)),
              (int) in.signed()));
    }
  }

  private boolean conclude(Entry entry, long clock) {
    if ((entry.flags & Hold.KINDLESS) != 0) {
      losses.since(entry.clock, LossCause.Kind.KIND_UNKNOWN, KINDLESS);
      return false;
    }
    boolean withdrawn = (entry.flags & Hold.WITHDRAWN) != 0;
    writer.outcome(
        withdrawn ? RecordKind.WITHDRAWN : RecordKind.CONFIRMED,
        Math.max(clock, entry.clock),
        entry.actor,
        entry.role,
        entry.id,
        entry.record);
    return true;
  }
}
