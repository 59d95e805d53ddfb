package io.causeline.engine.slice.link;

import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Use;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Elements;
import io.causeline.wire.Values;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cells of one record that has collections. It may have a key for each element, so a cell takes
 * only the elements that matched under its own.
 */
final class ElementCells {
  static final int NO_ELEMENT = -1;

  private static final class OfKey {
    final LongArrayList uses = new LongArrayList(1);
    final IntSortedSet elements = new IntRBTreeSet();
  }

  /** The actor's id and the fields. */
  final @Nullable Object[] values;

  private final Long2ObjectMap<OfKey> byKey = new Long2ObjectLinkedOpenHashMap<>();

  private final CellRoom room;
  private final long record;
  private final long clock;
  private final long bytesOfCell;
  private final long bytesOfElement;

  /** The size of its largest collection. */
  final int elementsMost;

  private record Match(long key, long use, int element) {}

  /** A slot gets all its matches or none, so that no cell lacks one of its key's elements. */
  private final List<Match> ofSlot = new ArrayList<>();

  ElementCells(@Nullable Object[] read, CellRoom room, long record, long clock) {
    this.room = room;
    this.record = record;
    this.clock = clock;
    boolean fits = Cell.wordsFor(bytesOf(Arrays.stream(read))) <= Cell.VALUE_WORDS_MAX;
    values = fits ? read : Arrays.stream(read).map(Elements::unreadableIfAny).toArray();
    elementsMost =
        Arrays.stream(values)
            .mapToInt(value -> value instanceof Elements all ? all.values().size() : 0)
            .reduce(1, Math::max);
    bytesOfCell = bytesOfCell(values);
    bytesOfElement =
        bytesOf(Arrays.stream(values).filter(Elements.class::isInstance)) / elementsMost;
  }

  /** About what a draft with these values takes, but for its uses and elements. */
  static long bytesOfCell(@Nullable Object[] values) {
    return (CellWriter.DRAFT_CELL + Cell.USES) * (long) Long.BYTES
        + bytesOf(Arrays.stream(values).map(Elements::unreadableIfAny));
  }

  private static int bytesOf(Stream<?> values) {
    ByteWriter all = new ByteWriter();
    values.forEach(value -> Values.write(all, value));
    return all.size();
  }

  /** A slot's uses must come together. */
  void note(long key, long use, int element) {
    if (!ofSlot.isEmpty() && Use.slot(ofSlot.get(0).use) != Use.slot(use)) {
      endSlot();
    }
    ofSlot.add(new Match(key, use, element));
  }

  private void endSlot() {
    LongSet keys = new LongOpenHashSet(ofSlot.size());
    long bytes = 0;
    for (Match match : ofSlot) {
      OfKey known = byKey.get(match.key);
      if (keys.add(match.key)) {
        bytes += Long.BYTES + (known == null ? bytesOfCell : 0);
      }
      bytes += known != null && known.elements.contains(match.element) ? 0 : bytesOfElement;
    }
    int slot = Use.slot(ofSlot.get(0).use);
    if (room.grantsBytes(slot, bytes)) {
      ofSlot.forEach(match -> add(match.key, match.use, match.element));
    } else {
      room.leaveOut(slot, record, clock);
    }
    ofSlot.clear();
  }

  private void add(long key, long use, int element) {
    OfKey own = byKey.computeIfAbsent(key, unused -> new OfKey());
    boolean repeats = !own.uses.isEmpty() && Use.slot(own.uses.topLong()) == Use.slot(use);
    own.uses.add(repeats ? own.uses.popLong() | use : use);
    if (element != NO_ELEMENT) {
      own.elements.add(element);
    }
  }

  void file(Records records, int position, CellWriter cells) {
    if (!ofSlot.isEmpty()) {
      endSlot();
    }
    ByteWriter kept = new ByteWriter();
    byKey.forEach(
        (key, own) -> {
          kept.clear();
          for (Object value : values) {
            Values.write(kept, value instanceof Elements all ? only(all, own.elements) : value);
          }
          for (int from = 0; from < own.uses.size(); from += Cell.USES_MAX) {
            long[] uses =
                own.uses
                    .subList(from, Math.min(own.uses.size(), from + Cell.USES_MAX))
                    .toLongArray();
            cells.draft(
                records,
                position,
                key,
                cells.filing(records.type(position), uses, uses.length),
                kept);
          }
        });
    room.noteDrafted();
    if (!byKey.isEmpty()) {
      records.hops.mark(position, byKey.keySet().toLongArray(), byKey.size());
    }
  }

  private static Elements only(Elements all, IntSortedSet wanted) {
    return new Elements(
        wanted.headSet(all.values().size()).intStream().mapToObj(all.values()::get).toList());
  }
}
