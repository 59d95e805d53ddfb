package io.causeline.engine.slice;

import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.Route;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Remark;
import io.causeline.engine.protocol.Use;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Values;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The records of a slice that fit a pattern. A record is one event for each key that it has. */
final class Events {
  private static final int SEVERAL_KEYS = 1;
  private static final int MARK_MASK = (1 << 11) - 1;

  private final ByteReader in = new ByteReader(new byte[0]);
  private final Set<Route> matched = Collections.newSetFromMap(new IdentityHashMap<>());
  private final LongArrayList keysOfRoutes = new LongArrayList();
  private final LongArrayList usesOfRoutes = new LongArrayList();
  private @Nullable Object[] values = new Object[8];
  private @Nullable Object[] bindings = new Object[8];

  /** By type, which of its first 64 routes have matched in this slice. */
  private long[] matchedRoutes = new long[0];

  final IntArrayList positions = new IntArrayList();
  final LongArrayList keys = new LongArrayList();
  final LongArrayList uses = new LongArrayList();

  /** For each event, where its uses end. */
  final IntArrayList useEnds = new IntArrayList();

  void reset() {
    Arrays.fill(matchedRoutes, 0);
    matched.clear();
    positions.clear();
    keys.clear();
    uses.clear();
    useEnds.clear();
  }

  int size() {
    return positions.size();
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

  void match(Records records, int position, RecordType type, Route[] routes, Remarks remarks) {
    readValues(records, position, type, routes);
    keysOfRoutes.clear();
    usesOfRoutes.clear();
    int unreadableSlot = 0;
    for (int at = 0; at < routes.length; at++) {
      Route route = routes[at];
      if (bindings.length < route.slot.variables) {
        bindings = new Object[route.slot.variables];
      }
      Arrays.fill(bindings, 0, route.slot.variables, Route.UNBOUND);
      Answer answer = route.bind(values, bindings);
      if (answer == Answer.YES) {
        noteMatch(type, at, route);
        note(route.keyHash(bindings), route.slot.id);
      } else if (answer == Answer.UNKNOWN) {
        // A history's events are used by their time alone, so one in doubt is of no use.
        String problem = route.problem(values);
        if (route.hasKey(bindings) && route.slot.needsOrder()) {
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
        }
      }
    }
    if (!keysOfRoutes.isEmpty()) {
      int first = size();
      file(position);
      records.mark(position, size() > first + 1 ? SEVERAL_KEYS : markOf(keys.getLong(first)));
    }
  }

  private void readValues(Records records, int position, RecordType type, Route[] routes) {
    int fields = type.fields().size();
    values = values.length <= fields ? new Object[fields + 1] : values;
    records.seekFields(position, in);
    for (int field = 1; field <= fields; field++) {
      values[field] = Values.read(in);
    }
    for (Route route : routes) {
      if (route.needsActorId()) {
        values[0] = Values.read(records.seekActorId(position, in));
        return;
      }
    }
  }

  private void noteMatch(RecordType type, int at, Route route) {
    if (type.number >= matchedRoutes.length) {
      matchedRoutes = Arrays.copyOf(matchedRoutes, 2 * type.number);
    }
    if (at >= Long.SIZE || (matchedRoutes[type.number] & 1L << at) == 0) {
      matchedRoutes[type.number] |= at < Long.SIZE ? 1L << at : 0;
      matched.add(route);
    }
  }

  /** An event that matches two alternatives is still one event. A slot's routes come together. */
  private void note(long key, long use) {
    for (int at = usesOfRoutes.size() - 1;
        at >= 0 && Use.slot(usesOfRoutes.getLong(at)) == Use.slot(use);
        at--) {
      if (keysOfRoutes.getLong(at) == key) {
        usesOfRoutes.set(at, usesOfRoutes.getLong(at) | use);
        return;
      }
    }
    keysOfRoutes.add(key);
    usesOfRoutes.add(use);
  }

  private void file(int position) {
    long[] routeKeys = keysOfRoutes.elements();
    long[] routeUses = usesOfRoutes.elements();
    for (int first = 0; first < keysOfRoutes.size(); first++) {
      if (routeUses[first] != 0) {
        int end = Math.min(keysOfRoutes.size(), first + Cell.USES_MAX);
        for (int at = first; at < end; at++) {
          if (routeUses[at] != 0 && routeKeys[at] == routeKeys[first]) {
            uses.add(routeUses[at]);
            routeUses[at] = 0;
          }
        }
        positions.add(position);
        keys.add(routeKeys[first]);
        useEnds.add(uses.size());
      }
    }
  }

  void remarkOnMatches(Remarks remarks) {
    matched.stream()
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
