package io.causeline.engine.slice;

import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.Route;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Remark;
import io.causeline.engine.protocol.Use;
import io.causeline.wire.Keys;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the patterns that a record fits. A record is one event for each key that it has. */
final class Events {
  private static final int SEVERAL_KEYS = 1;
  private static final int MARK_MASK = (1 << 11) - 1;

  private final CellWriter cells;
  private final long[] codes = new long[Long.SIZE];

  /** For each route that the record has matched. */
  private long[] keys = new long[0];

  private long[] uses = new long[0];
  private int count;
  private long[] usesOfKey = new long[0];

  Events(CellWriter cells) {
    this.cells = cells;
  }

  /**
   * Whether a record is an event of a key. It says yes for any record with several keys, and for
   * one other key in 2,000. That costs an event its witness, and nothing more.
   */
  static boolean seemsOfKey(Records records, int position, long key) {
    int mark = records.mark(position);
    return mark == SEVERAL_KEYS || mark == markOf(key);
  }

  private static int markOf(long key) {
    return Math.max(SEVERAL_KEYS + 1, (int) (key >>> 20) & MARK_MASK);
  }

  void match(Records records, int position, Handling handling, Remarks remarks) {
    Route[] routes = handling.routes;
    if (keys.length < routes.length) {
      keys = new long[routes.length];
      uses = new long[routes.length];
      usesOfKey = new long[routes.length];
    }
    count = 0;
    boolean readable = readCodes(records, position, handling.placesRead);
    @Nullable Object[] values = null;
    int unreadableSlot = 0;
    for (int at = 0; at < routes.length; at++) {
      Route route = routes[at];
      if (readable && route.isPlain) {
        if (route.matches(codes)) {
          handling.matched[at] = true;
          note(route.keyHash(codes), route.slot.id);
        }
        continue;
      }
      values = values != null ? values : readValues(records, position, handling.type);
      @Nullable Object[] bindings = Route.unbound(route.slot.variables);
      Answer answer = route.bind(values, bindings);
      if (answer == Answer.YES) {
        handling.matched[at] = true;
        note(route.keyHash(bindings), route.slot.id);
      } else if (answer == Answer.UNKNOWN) {
        // A history's events are used by their time alone, so one in doubt is of no use.
        String problem = route.problem(values);
        List<@Nullable Object> meant = route.ownClassMeant();
        if (!meant.isEmpty()) {
          remarks.unrecordedUnlessOwn(route.slot.name, problem, meant, records.clock(position));
        } else if (route.hasKey(bindings) && route.slot.needsOrder()) {
          remarks.widen(
              Remark.Kind.UNREADABLE_VALUE, route.slot.name, problem, 0, records.clock(position));
          note(route.keyHash(bindings), route.slot.id | Use.UNSURE);
        } else {
          remarks.unreadableKey(
              route.slot.name,
              problem,
              route.keyValues(bindings),
              records.clock(position),
              route.slot.id != unreadableSlot);
          unreadableSlot = route.slot.id;
          if (route.unrecorded) {
            remarks.widen(Remark.Kind.UNRECORDED, route.slot.name, "", 0, records.clock(position));
          }
        }
      }
    }
    if (count > 0) {
      records.mark(position, file(records, position) > 1 ? SEVERAL_KEYS : markOf(keys[0]));
    }
  }

  /** Returns false if one of the values at these places is unreadable. */
  private boolean readCodes(Records records, int position, long places) {
    boolean readable = true;
    for (long left = places; left != 0; left &= left - 1) {
      int place = Long.numberOfTrailingZeros(left);
      codes[place] = place == 0 ? records.idCode(position) : records.fieldCode(position, place - 1);
      readable &= codes[place] != Keys.UNREADABLE;
    }
    return readable;
  }

  private @Nullable Object[] readValues(Records records, int position, RecordType type) {
    @Nullable Object[] values = new Object[1 + type.fields().size()];
    values[0] = records.actorId(position);
    for (int field = 1; field < values.length; field++) {
      values[field] = records.field(position, field - 1);
    }
    return values;
  }

  /** An event that matches two alternatives is still one event. A slot's routes come together. */
  private void note(long key, long use) {
    for (int at = count - 1; at >= 0 && Use.slot(uses[at]) == Use.slot(use); at--) {
      if (keys[at] == key) {
        uses[at] |= use;
        return;
      }
    }
    keys[count] = key;
    uses[count++] = use;
  }

  /** Begins a cell for each key, and returns how many there are. */
  private int file(Records records, int position) {
    int filed = 0;
    for (int first = 0; first < count; first++) {
      if (uses[first] != 0) {
        int own = 0;
        for (int at = first; at < Math.min(count, first + Cell.USES_MAX); at++) {
          if (uses[at] != 0 && keys[at] == keys[first]) {
            usesOfKey[own++] = uses[at];
            uses[at] = 0;
          }
        }
        cells.draft(records, position, keys[first], usesOfKey, own);
        filed++;
      }
    }
    return filed;
  }

  static void remarkOnMatches(List<Handling> handlings, Remarks remarks) {
    handlings.stream()
        .flatMap(
            handling ->
                IntStream.range(0, handling.routes.length)
                    .filter(at -> handling.matched[at])
                    .mapToObj(at -> handling.routes[at]))
        .map(
            route -> {
              int alternative = route.slot.selector.alternatives().indexOf(route.pattern);
              return new Remark(
                  Remark.Kind.MATCHED, 0, 0, 0, route.slot.name, "", alternative, List.of());
            })
        .distinct()
        .sorted(Comparator.comparing(Remark::subject).thenComparingLong(Remark::number))
        .forEach(remarks::add);
  }
}
