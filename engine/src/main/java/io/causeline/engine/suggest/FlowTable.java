package io.causeline.engine.suggest;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Whole flows, laid out so that any two kinds of event can be compared quickly. */
final class FlowTable {
  private static final int HAPPENINGS_MOST = 120;

  private static final double NEARLY_ALWAYS = 0.95;

  final List<Flow> flows;

  /** The most frequent first. */
  final List<Happening> happenings;

  final long microsMined;
  private final long end;

  /** For each flow, its events of that kind. */
  private final Map<Happening, long[]> sets = new HashMap<>();

  /** It leaves out all that is later than {@code end}. */
  FlowTable(List<Flow> all, long end) {
    this.end = end;
    flows = begunInSight(all.stream().filter(it -> it.get(0).clock() <= end).toList());
    microsMined = flows.isEmpty() ? 0 : end - flows.get(0).get(0).clock();
    Map<Happening, Long> counts =
        flows.stream()
            .flatMap(it -> it.events.stream())
            .collect(Collectors.groupingBy(Flow.Event::what, Collectors.counting()));
    Map<Happening, Long> kinds =
        counts.keySet().stream()
            .collect(Collectors.groupingBy(Happening::ofAnybody, Collectors.counting()));
    Map<Happening, Long> named = new HashMap<>(counts);
    counts.forEach(
        (what, count) -> {
          if (what.kind() != null && kinds.getOrDefault(what.ofAnybody(), 0L) > 1) {
            named.merge(what.ofAnybody(), count, Long::sum);
          }
        });
    happenings =
        named.keySet().stream()
            .sorted(
                Comparator.comparing((Happening it) -> -named.getOrDefault(it, 0L))
                    .thenComparing(Happening::pattern))
            .limit(HAPPENINGS_MOST)
            .toList();
    happenings.forEach(what -> sets.put(what, new long[flows.size()]));
    for (int number = 0; number < flows.size(); number++) {
      List<Flow.Event> events = flows.get(number).events;
      for (int at = 0; at < events.size() && events.get(at).clock() <= end; at++) {
        mark(events.get(at).what(), number, at);
        mark(events.get(at).what().ofAnybody(), number, at);
      }
    }
  }

  private void mark(Happening what, int flow, int at) {
    long[] own = sets.get(what);
    if (own != null) {
      own[flow] |= 1L << at;
    }
  }

  /** A flow that began before the reading did would seem to lack its first events. */
  private static List<Flow> begunInSight(List<Flow> all) {
    Map<Happening, int[]> firstAndAll = new HashMap<>();
    for (Flow flow : all) {
      firstAndAll.computeIfAbsent(flow.get(0).what(), unused -> new int[2])[0]++;
      flow.events.stream()
          .map(Flow.Event::what)
          .distinct()
          .forEach(what -> firstAndAll.computeIfAbsent(what, unused -> new int[2])[1]++);
    }
    firstAndAll.values().removeIf(it -> it[0] < NEARLY_ALWAYS * it[1]);
    List<Flow> whole =
        all.stream().filter(it -> firstAndAll.containsKey(it.get(0).what())).toList();
    return whole.isEmpty() ? all : whole;
  }

  /** Whether it stands for the events of some kinds of actor, and not only for threads'. */
  boolean isOfSeveral(Happening anybodys) {
    return happenings.stream().anyMatch(it -> it.kind() != null && it.ofAnybody().equals(anybodys));
  }

  long[] setsOf(Happening what) {
    return Objects.requireNonNull(sets.get(what));
  }

  Pair lookingBack(Happening trigger, Happening other) {
    var pair = new Pair(trigger, other, true);
    long[] triggers = setsOf(trigger);
    long[] others = setsOf(other);
    for (int number = 0; number < triggers.length; number++) {
      for (long left = triggers[number]; left != 0; left &= left - 1) {
        int at = Long.numberOfTrailingZeros(left);
        Flow flow = flows.get(number);
        Flow.Event event = flow.get(at);
        long earlier = others[number] & ((1L << at) - 1);
        long before = earlier & event.after();
        if (before != 0 || !event.isBlind()) {
          pair.reversed += earlier == 0 && others[number] >>> at > 1 ? 1 : 0;
          pair.caused += (earlier & event.causes()) != 0 ? 1 : 0;
          boolean isRace = before == 0 && earlier != 0 && event.causes() != 0;
          pair.forked +=
              isRace && (flow.get(Flow.last(earlier)).after() & event.after()) != 0 ? 1 : 0;
          count(
              pair,
              number,
              at,
              earlier == 0 ? -1 : Flow.last(before != 0 ? before : earlier),
              before != 0);
        }
      }
    }
    return pair;
  }

  /** Only triggers that have had {@code patience} to be answered count. */
  Pair lookingAhead(Happening trigger, Happening other, long patience) {
    var pair = new Pair(trigger, other, false);
    long[] triggers = setsOf(trigger);
    long[] others = setsOf(other);
    for (int number = 0; number < triggers.length; number++) {
      Flow flow = flows.get(number);
      for (long left = triggers[number];
          left != 0 && flow.events.size() < Flow.EVENTS_MOST;
          left &= left - 1) {
        int at = Long.numberOfTrailingZeros(left);
        if (flow.get(at).clock() <= end - patience) {
          int answer = -1;
          for (long later = others[number]; later != 0 && answer < 0; later &= later - 1) {
            int next = Long.numberOfTrailingZeros(later);
            answer = (flow.get(next).after() & 1L << at) != 0 ? next : -1;
          }
          pair.caused += answer >= 0 && (flow.get(answer).causes() & 1L << at) != 0 ? 1 : 0;
          count(pair, number, at, answer, answer >= 0);
        }
      }
    }
    return pair;
  }

  private void count(Pair pair, int number, int trigger, int other, boolean isOrdered) {
    pair.triggers++;
    if (isOrdered) {
      pair.ordered++;
    } else {
      pair.broken.set(number);
    }
    if (other >= 0) {
      Flow flow = flows.get(number);
      pair.inTime++;
      pair.distance += Math.abs(trigger - other);
      pair.longestMicros =
          Math.max(
              pair.longestMicros, Math.abs(flow.get(trigger).clock() - flow.get(other).clock()));
    }
  }

  /** The actor that has such events. */
  Stop stopOf(Happening what) {
    return new Stop(
        Objects.requireNonNull(what.kind()),
        flows.stream()
            .flatMap(it -> it.events.stream())
            .filter(it -> it.what().equals(what))
            .allMatch(it -> it.stop() != null && it.stop().isKeyed()));
  }

  /**
   * Whether such an event mostly comes to a thread, or to an actor that took part before its sender
   * did.
   */
  boolean isAnswer(Happening what) {
    long[] own = setsOf(what);
    int answers = 0;
    int all = 0;
    for (int number = 0; number < own.length; number++) {
      if (own[number] != 0) {
        Flow flow = flows.get(number);
        Flow.Event event = flow.get(Long.numberOfTrailingZeros(own[number]));
        long[] causes = {event.causes()};
        List<Long> actors =
            BitSet.valueOf(causes).stream().mapToObj(at -> flow.get(at).actor()).toList();
        boolean comesBack =
            actors.contains(event.actor())
                && actors.indexOf(event.actor()) < actors.indexOf(actors.get(actors.size() - 1));
        answers += comesBack || event.stop() == null ? 1 : 0;
        all++;
      }
    }
    return 2 * answers > all;
  }

  /** Whether one actor mostly has both answers, and asked for neither after it had the other. */
  boolean areAwaitedTogether(Happening one, Happening other) {
    long[] ones = setsOf(one);
    long[] others = setsOf(other);
    int together = 0;
    int all = 0;
    for (int number = 0; number < ones.length; number++) {
      if (ones[number] != 0 && others[number] != 0) {
        Flow flow = flows.get(number);
        int first = Flow.first(ones[number] | others[number]);
        int second = Math.max(Flow.first(ones[number]), Flow.first(others[number]));
        boolean isOneActors = flow.get(first).actor() == flow.get(second).actor();
        together += isOneActors && !flow.hasCauseSince(second, first) ? 1 : 0;
        all++;
      }
    }
    return together >= Candidates.TRIGGERS_LEAST && together >= NEARLY_ALWAYS * all;
  }

  /** Whether the nearest cause of such an event is nearly always one of two others. */
  boolean isNextAfter(Happening what, Happening one, Happening other) {
    long[] own = setsOf(what);
    long[] ones = setsOf(one);
    long[] others = setsOf(other);
    int next = 0;
    int all = 0;
    for (int number = 0; number < own.length; number++) {
      if (own[number] != 0) {
        long causes = flows.get(number).get(Flow.first(own[number])).causes();
        next += (Long.highestOneBit(causes) & (ones[number] | others[number])) != 0 ? 1 : 0;
        all++;
      }
    }
    return next > 0 && next >= NEARLY_ALWAYS * all;
  }

  /**
   * The stops that the paths of a pair need. Where it has none, they are those from the fork to the
   * trigger, which a mended flow would pass.
   */
  Set<Stop> stopsOf(Pair pair) {
    long[] triggers = setsOf(pair.trigger);
    long[] others = setsOf(pair.other);
    boolean hasPaths = 2 * pair.ordered > pair.triggers;
    Map<Stop, Integer> needed = new HashMap<>();
    Set<Stop> usual = new HashSet<>();
    int paths = 0;
    for (int number = 0; number < triggers.length; number++) {
      if (triggers[number] != 0 && others[number] != 0) {
        Flow flow = flows.get(number);
        int at = Long.numberOfTrailingZeros(triggers[number]);
        Flow.Event other = flow.get(Flow.first(others[number]));
        long starts = flow.get(at).after() & (hasPaths ? others[number] : other.after());
        if (starts != 0) {
          int seen = ++paths;
          Set<Stop> stops = new HashSet<>(flow.stopsBetween(Flow.last(starts), at, usual));
          // A fork is neither of the rule's two events, so its actor must be named too.
          Flow.Event start = flow.get(Flow.last(starts));
          if (!hasPaths
              && start.stop() != null
              && start.actor() != other.actor()
              && start.actor() != flow.get(at).actor()) {
            stops.add(start.stop());
          }
          for (Stop stop : stops) {
            if (needed.merge(stop, 1, Integer::sum) * 10 > seen) {
              usual.add(stop);
            }
          }
        }
      }
    }
    // A stop that one path in hundreds needs is an exception, which the rule is to find.
    int all = paths;
    needed.values().removeIf(count -> count * 200 < all);
    return needed.keySet();
  }
}
