package io.causeline.engine.judge;

import io.causeline.engine.plan.Route;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.state.Row;
import io.causeline.rules.Pattern;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Values;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the values of a key's events as they are stored. The linker has already tested each
 * event's literals and its own condition, and the events of one key agree on that key's variables.
 * What is left of a match is that the other variables are equal.
 */
final class EncodedValues {
  private static final int NOWHERE = -1;
  private static final Layout NOT_PLAIN = new Layout(new int[0], new int[0]);

  private final Key key;
  private final Row row;
  private final Reader one = new Reader();
  private final Reader other = new Reader();

  /** By slot and type. */
  private @Nullable Layout[][] layouts = new Layout[0][];

  private int rulesVersion = -1;

  /** Where the events of one type have the variables of one slot. */
  static final class Layout {
    /** Those that it binds, apart from the key's. */
    private final int[] variables;

    /** By variable. */
    private final int[] places;

    private Layout(int[] variables, int[] places) {
      this.variables = variables;
      this.places = places;
    }

    boolean binds(int variable) {
      return places[variable] != NOWHERE;
    }
  }

  private final class Reader {
    byte[] bytes = new byte[64];
    final ByteReader in = new ByteReader(bytes);

    /** Returns where the value begins. */
    int seek(int cell, int place) {
      long head = row.words[cell];
      int words = Cell.valueWords(head);
      if (bytes.length < words * Long.BYTES) {
        bytes = new byte[2 * words * Long.BYTES];
        in.reset(bytes, 0);
      }
      Cell.unpack(row.words, cell + Cell.valuesAt(head), words, bytes);
      in.seek(0);
      for (int left = place; left > 0; left--) {
        Values.skip(in);
      }
      return in.position();
    }

    int end() {
      Values.skip(in);
      return in.position();
    }
  }

  EncodedValues(Key key) {
    this.key = key;
    row = key.row;
  }

  /** Null if the event can match in several ways, or its condition reads another's values. */
  @Nullable Layout layout(Slot slot, int cell) {
    if (rulesVersion != key.plan.edition().version()) {
      rulesVersion = key.plan.edition().version();
      layouts = new Layout[key.plan.slots().size() + 1][0];
    }
    int type = Cell.type(row.words[cell]);
    @Nullable Layout[] byType = layouts[slot.id];
    Layout layout = type < byType.length ? byType[type] : null;
    if (layout == null) {
      layout = find(slot, cell);
      layouts[slot.id] = Arrays.copyOf(byType, Math.max(byType.length, type + 1));
      layouts[slot.id][type] = layout;
    }
    return layout == NOT_PLAIN || Cell.valueWords(row.words[cell]) == 0 ? null : layout;
  }

  private Layout find(Slot slot, int cell) {
    List<Route> routes =
        Stream.of(key.plan.routes(key.type(cell))).filter(route -> route.slot == slot).toList();
    if (routes.size() != 1) {
      return NOT_PLAIN;
    }
    Pattern pattern = routes.get(0).pattern;
    if (pattern.where() != null && !pattern.bound().containsAll(pattern.where().variables())) {
      return NOT_PLAIN;
    }
    int[] places = IntStream.range(0, slot.variables).map(routes.get(0)::placeOf).toArray();
    int[] variables =
        IntStream.range(0, slot.variables)
            .filter(variable -> places[variable] != NOWHERE && !slot.key.contains(variable))
            .toArray();
    return IntStream.of(variables).anyMatch(it -> routes.get(0).isOfElements(places[it]))
        ? NOT_PLAIN
        : new Layout(variables, places);
  }

  /** Whether two events have the same bytes for every variable that both bind. */
  boolean agree(int cell, Layout layout, int otherCell, Layout otherLayout) {
    for (int variable : layout.variables) {
      if (otherLayout.binds(variable)
          && !areEqual(
              cell,
              place(cell, layout, variable),
              otherCell,
              place(otherCell, otherLayout, variable))) {
        return false;
      }
    }
    return true;
  }

  private int place(int cell, Layout layout, int variable) {
    return layout.places[variable] == 0 ? row.placeOfId(cell) : layout.places[variable];
  }

  private boolean areEqual(int cell, int place, int otherCell, int otherPlace) {
    int at = byteOf(cell, place);
    int otherAt = byteOf(otherCell, otherPlace);
    int left = (at | otherAt) < 0 ? -1 : Values.lengthFrom(bytesAt(at));
    if (left < 0) {
      int from = one.seek(cell, place);
      int otherFrom = other.seek(otherCell, otherPlace);
      return Arrays.equals(one.bytes, from, one.end(), other.bytes, otherFrom, other.end());
    }
    for (; left > Long.BYTES; left -= Long.BYTES, at += Long.BYTES, otherAt += Long.BYTES) {
      if (bytesAt(at) != bytesAt(otherAt)) {
        return false;
      }
    }
    return (bytesAt(at) ^ bytesAt(otherAt)) << (Long.SIZE - Byte.SIZE * left) == 0;
  }

  /** Where a value begins among the row's bytes, or -1 if an unusual one lies before it. */
  private int byteOf(int cell, int place) {
    int at = Long.BYTES * (cell + Cell.valuesAt(row.words[cell]));
    for (int left = place; left != 0 && at >= 0; left--) {
      int length = Values.lengthFrom(bytesAt(at));
      at = length < 0 ? -1 : at + length;
    }
    return at;
  }

  private long bytesAt(int at) {
    int word = at >>> 3;
    int shift = Byte.SIZE * (at & 7);
    long next = row.words[Math.min(word + 1, row.length - 1)];
    return (row.words[word] >>> shift) | (next << 1 << (Long.SIZE - 1 - shift));
  }

  /** Values that have different codes are different. */
  long code(int cell, Layout layout, int variable) {
    one.seek(cell, place(cell, layout, variable));
    return Values.readCode(one.in);
  }
}
