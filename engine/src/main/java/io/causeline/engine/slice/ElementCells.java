package io.causeline.engine.slice;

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
import java.util.Arrays;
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

  ElementCells(@Nullable Object[] read) {
    ByteWriter all = new ByteWriter();
    Arrays.stream(read).forEach(value -> Values.write(all, value));
    boolean fits = Cell.wordsFor(all.size()) <= Cell.VALUE_WORDS_MAX;
    values = fits ? read : Arrays.stream(read).map(Elements::unreadableIfAny).toArray();
  }

  /** A slot's uses must come together. */
  void note(long key, long use, int element) {
    OfKey own = byKey.computeIfAbsent(key, unused -> new OfKey());
    boolean repeats = !own.uses.isEmpty() && Use.slot(own.uses.topLong()) == Use.slot(use);
    own.uses.add(repeats ? own.uses.popLong() | use : use);
    if (element != NO_ELEMENT) {
      own.elements.add(element);
    }
  }

  void file(Records records, int position, CellWriter cells) {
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
    if (!byKey.isEmpty()) {
      records.hops.mark(position, byKey.keySet().toLongArray(), byKey.size());
    }
  }

  private static Elements only(Elements all, IntSortedSet wanted) {
    return new Elements(
        wanted.headSet(all.values().size()).intStream().mapToObj(all.values()::get).toList());
  }
}
