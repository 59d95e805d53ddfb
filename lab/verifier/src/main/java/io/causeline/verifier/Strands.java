package io.causeline.verifier;

import io.causeline.rules.Clause;
import io.causeline.rules.Relation;
import io.causeline.truth.EventKind;
import io.causeline.truth.Surroundings;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Finds by time the events that no actor's step count pins down: those of continuations and
 * threads, roots and dead letters. A node's index is made when it is first needed.
 */
final class Strands {
  private final Run run;
  private final Map<Integer, int[]> byNode = new ConcurrentHashMap<>();
  private final Set<Surroundings> surroundings = EnumSet.noneOf(Surroundings.class);

  Strands(Run run) {
    this.run = run;
    Ranges.map(run.laneOwner.length, this::surroundingsOf).forEach(surroundings::addAll);
  }

  /** Whether a chain may rightly show events that the application could not log. */
  boolean hasUnloggedEvents() {
    return surroundings.contains(Surroundings.FRAMEWORK) || hasStreams();
  }

  private boolean hasStreams() {
    return surroundings.contains(Surroundings.STREAM);
  }

  /**
   * Whether the clause asks about causes, and the trigger's causes, or what it must cause, pass a
   * stream.
   */
  boolean causesReachStream(Clause clause, int trigger) {
    boolean forward = clause.relation() == Relation.CAUSES;
    return hasStreams()
        && (forward || clause.relation() == Relation.CAUSED_BY)
        && (reachesStream(trigger, true) || (forward && reachesStream(trigger, false)));
  }

  private boolean reachesStream(int trigger, boolean backward) {
    var seen = IntOpenHashSet.of(trigger);
    var pending = IntArrayList.of(trigger);
    IntConsumer visit =
        event -> {
          if (seen.add(event)) {
            pending.push(event);
          }
        };
    while (!pending.isEmpty() && run.surroundings(pending.topInt()) != Surroundings.STREAM) {
      if (backward) {
        run.forEachCause(pending.popInt(), visit);
      } else {
        run.forEachEffect(pending.popInt(), visit);
      }
    }
    return !pending.isEmpty();
  }

  void forEachBetween(int node, long from, long to, IntConsumer consumer) {
    int[] events = byNode.computeIfAbsent(node, this::inOrderOfTime);
    for (int i = Ranges.first(0, events.length, at -> run.time(events[at]) >= from);
        i < events.length && run.time(events[i]) <= to;
        i++) {
      consumer.accept(events[i]);
    }
  }

  private Set<Surroundings> surroundingsOf(int fromLane, int toLane) {
    Set<Surroundings> found = EnumSet.noneOf(Surroundings.class);
    for (int lane = fromLane; lane < toLane; lane++) {
      found.add(run.surroundings(run.laneFirst[lane]));
    }
    return found;
  }

  private int[] inOrderOfTime(int node) {
    var events = new IntArrayList();
    for (int first = run.nodeFirst[node]; first < run.nodeFirst[node + 1]; ) {
      int end = run.laneEnd(run.lane(first));
      if (run.kind(first) != EventKind.START) {
        IntStream.range(first, end).forEach(events::add);
      }
      first = end;
    }
    events.sort((one, other) -> Long.compare(run.time(one), run.time(other)));
    return events.toIntArray();
  }
}
