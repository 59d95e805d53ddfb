package io.causeline.engine.plan;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.causeline.wire.Elements;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Matches a record against all routes of its type at once, with one look-up for each subject that
 * they compare. What that cannot decide is left to {@link Route#bind}. See
 * journal/decisions/many-rules.md.
 */
public final class RouteTable {
  /** In place of a set of routes: only {@link #match} can tell. */
  public static final long NOT_PLAIN = -1;

  public final Route[] routes;

  /** How many words a set of its routes takes, with a bit for each. */
  public final int words;

  /** Whether the records have a collection. */
  public final boolean hasElements;

  private final int[] slots;
  private final int[] keyings;
  private final int[] placesRead;
  private final Ranges[] subjects;
  private final long[] all;

  /** The routes that ask for more than their demands. */
  private final long[] neverDecided;

  /** What the tables of all types share whose routes have the same {@link Route.Form}s. */
  record Comparisons(List<Ranges> subjects, BitSet neverDecided) {}

  RouteTable(Route[] routes, Map<List<Route.Form>, Comparisons> known) {
    hasElements =
        routes.length > 0 && routes[0].type.fields().stream().anyMatch(Elements::areReadBy);
    this.routes = routes;
    words = (routes.length + Long.SIZE - 1) / Long.SIZE;
    placesRead = Stream.of(routes).flatMapToInt(Route::placesRead).distinct().toArray();
    slots = Stream.of(routes).mapToInt(route -> route.slot.id).toArray();
    Map<Object, Integer> firstKeyed = new HashMap<>();
    keyings = new int[routes.length];
    Arrays.setAll(keyings, at -> firstKeyed.computeIfAbsent(routes[at].keying(), none -> at));
    BitSet every = new BitSet();
    every.set(0, routes.length);
    all = RouteSets.bits(every, words);
    Comparisons comparisons =
        known.computeIfAbsent(Stream.of(routes).map(Route::form).toList(), none -> compare());
    neverDecided = RouteSets.bits(comparisons.neverDecided, words);
    subjects = comparisons.subjects.toArray(Ranges[]::new);
  }

  private Comparisons compare() {
    Map<Subject, Map<List<Demand>, BitSet>> bySubject = new LinkedHashMap<>();
    BitSet undecided = new BitSet();
    for (int route = 0; route < routes.length; route++) {
      List<Demand> demands = new ArrayList<>();
      undecided.set(route, !routes[route].addDemands(demands));
      for (List<Demand> own :
          demands.stream()
              .collect(groupingBy(Demand::subject, LinkedHashMap::new, toList()))
              .values()) {
        bySubject
            .computeIfAbsent(own.get(0).subject(), none -> new LinkedHashMap<>())
            .computeIfAbsent(own, none -> new BitSet())
            .set(route);
      }
    }
    RouteSets sets = new RouteSets(words);
    List<Ranges> ranges = new ArrayList<>();
    bySubject.forEach(
        (subject, demands) -> {
          BitSet demanding = new BitSet();
          demands.values().forEach(demanding::or);
          long[] bits = sets.of(demanding);
          if (bits == null) {
            undecided.or(demanding);
          } else {
            ranges.add(new Ranges(subject, demands, bits, sets));
          }
        });
    return new Comparisons(ranges, undecided);
  }

  /** A number that routes share if they give a record the same key. */
  public int keying(int route) {
    return keyings[route];
  }

  public int slot(int route) {
    return slots[route];
  }

  /** Fills two sets of routes. The record matches those that are possible and not undecided. */
  public void match(RecordValues values, long[] possible, long[] undecided) {
    boolean readable = isReadable(values);
    for (int word = 0; word < words; word++) {
      possible[word] = all[word];
      undecided[word] = readable ? neverDecided[word] : all[word];
    }
    for (int at = 0; readable && at < subjects.length; at++) {
      long[] ruledOut = subjects[at].ruledOutBy(values);
      for (int word = 0; word < words; word++) {
        if (ruledOut == null) {
          undecided[word] |= subjects[at].demanding[word];
        } else {
          possible[word] &= ~ruledOut[word];
        }
      }
    }
  }

  /** The routes that a record matches, if they fit one word and none is undecided. */
  public long matchPlainly(RecordValues values) {
    if (words != 1 || hasElements || !isReadable(values)) {
      return NOT_PLAIN;
    }
    long possible = all[0];
    for (Ranges subject : subjects) {
      long[] ruledOut = subject.ruledOutBy(values);
      if (ruledOut == null) {
        return NOT_PLAIN;
      }
      possible &= ~ruledOut[0];
    }
    return (possible & neverDecided[0]) == 0 ? possible : NOT_PLAIN;
  }

  private boolean isReadable(RecordValues values) {
    if (!values.mayBeUnreadable()) {
      return true;
    }
    for (int place : placesRead) {
      if (values.whole(place) == RecordValues.NOT_WHOLE && values.code(place) == Keys.UNREADABLE) {
        return false;
      }
    }
    return true;
  }
}
