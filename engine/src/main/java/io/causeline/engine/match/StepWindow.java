package io.causeline.engine.match;

import io.causeline.engine.log.ActorIndex;
import io.causeline.engine.log.Appender;
import io.causeline.engine.log.Graph;
import io.causeline.engine.log.LatestSteps;
import io.causeline.engine.log.Vertex;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.order.Answer;
import io.causeline.engine.order.HandOffs;
import io.causeline.engine.order.Search;
import io.causeline.rules.ActorPattern;
import io.causeline.wire.Keys;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Counts an actor's steps that began after a trigger. Once one step is after the trigger all later
 * ones are, so a binary search finds the first. A match keeps its count, and the time that it was
 * counted to, in one word: it can then outlive the step log.
 */
final class StepWindow {
  private static final int SEARCHES_FOR_A_CHAIN = 32;

  private final Graph graph;
  private final ActorIndex index;
  private final HandOffs handOffs;
  private final Search search;
  private final Coverage coverage;
  private final Vertex at = new Vertex();
  private final Vertex event = new Vertex();

  /** The steps that the last walk passed, latest first. */
  private final LongArrayList steps = new LongArrayList();

  private long work;
  private Doubt lastWalk = Doubt.NONE;

  StepWindow(Graph graph, ActorIndex index, HandOffs handOffs, Search search, Coverage coverage) {
    this.graph = graph;
    this.index = index;
    this.handOffs = handOffs;
    this.search = search;
    this.coverage = coverage;
  }

  static long address(Check check, @Nullable Object[] bindings) {
    ActorPattern actor = check.namedActors.get(0);
    Object id = Route.valueOf(Objects.requireNonNull(actor.id()), bindings);
    return Appender.address(check.steppedKind(), Keys.code(id));
  }

  long work() {
    return work;
  }

  /** The clock of the actor's latest step in the log, or 0. */
  long latestClock(long address) {
    return graph.load(latest(address).of(address), at) ? at.clock : 0;
  }

  /** Whether an event of the actor came before step N+1 began. */
  Answer admits(Trial trial, long record, long state) {
    lastWalk = Doubt.NONE;
    if (!graph.load(record, event) || isUncountable(trial, state, event.clock)) {
      return Answer.UNKNOWN;
    }
    int room = trial.check.clause.withinSteps() - Stamp.index(state);
    long last = event.onStrand ? latest(trial.address).of(trial.address) : record;
    lastWalk =
        walk(last, Math.max(trial.clock, Stamp.clock(state) + 1), event.clock, record, room + 1);
    Answer inTime;
    if (steps.size() <= room) {
      inTime = lastWalk == Doubt.NONE ? Answer.YES : Answer.UNKNOWN;
    } else if (Stamp.index(state) > 0) {
      inTime = Answer.NO;
    } else {
      inTime = search.before(trial.record, steps.topLong(), null).not();
    }
    // While a continuation runs, its actor may be taking steps on a node that has not been read.
    boolean blind = event.onStrand && coverage.links(trial.clock, event.clock) != Doubt.NONE;
    return blind ? inTime.and(Answer.UNKNOWN) : inTime;
  }

  /** Whether {@link #admits} could not tell only because a hand-off is still arriving. */
  boolean waitsForRecords() {
    return lastWalk == Doubt.PENDING;
  }

  /** Counts the steps up to a time into the ruling, or returns what keeps it from that. */
  Doubt count(Trial trial, long until, Ruling ruling) {
    int before = Stamp.index(ruling.state);
    long from = Math.max(trial.clock, Stamp.clock(ruling.state) + 1);
    Doubt doubt =
        isUncountable(trial, ruling.state, until)
            ? Doubt.LOST
            : walk(
                latest(trial.address).of(trial.address),
                from,
                until,
                Stamp.NONE,
                Integer.MAX_VALUE);
    if (doubt != Doubt.NONE) {
      return doubt;
    }
    int after = before > 0 ? steps.size() : countAfter(trial.record);
    if (after < 0) {
      return coverage.unknownAt(graph.load(steps.getLong(~after), at) ? at.clock : 0);
    }
    ruling.steps = Math.min(before + after, trial.check.clause.withinSteps() + 1);
    ruling.lastStep = after == 0 ? Stamp.NONE : steps.getLong(before + after - ruling.steps);
    long sureThrough = Math.max(Math.min(until, coverage.complete()), from - 1);
    if (ruling.steps <= trial.check.clause.withinSteps()
        && coverage.links(from, sureThrough) == Doubt.NONE) {
      int sure = ruling.steps;
      for (int step = 0;
          step < after && graph.load(steps.getLong(step), at) && at.clock > sureThrough;
          step++) {
        sure--;
      }
      ruling.state = Stamp.tick(sureThrough, sure);
    }
    return Doubt.NONE;
  }

  /**
   * A count goes by the clock, which can fall across a close hand-off. And one that was interrupted
   * cannot be taken up again once the steps since have expired.
   */
  private boolean isUncountable(Trial trial, long state, long until) {
    LatestSteps latest = latest(trial.address);
    return latest.isShared(trial.address, trial.clock)
        || coverage.hasStepsWithoutId(trial.check.steppedKind(), trial.clock, until)
        || (coverage.mayCrossCloseHandOff(trial.clock, until)
            && handOffs.movedUnordered(latest.of(trial.address), trial.clock, until))
        || (trial.interrupted && hasExpired(Math.max(trial.clock, Stamp.clock(state))));
  }

  /** Whether steps since this time may have left the step log. */
  boolean hasExpired(long clock) {
    return clock <= graph.log().horizon();
  }

  /** The steps that a ruling counted, earliest first, as far as they can still be found. */
  LongArrayList counted(long address, Ruling ruling, long triggerClock, long until) {
    long last = ruling.lastStep != Stamp.NONE ? ruling.lastStep : latest(address).of(address);
    walk(last, triggerClock, until, Stamp.NONE, ruling.steps);
    LongArrayList ascending = new LongArrayList(steps.size());
    for (int step = steps.size() - 1; step >= 0; step--) {
      ascending.add(steps.getLong(step));
    }
    return ascending;
  }

  /**
   * For the chain of a count that is in doubt: the first steps, of all the actor's incarnations,
   * that may be after the trigger, earliest first.
   */
  LongArrayList possible(long address, Trial trial, long until) {
    Vertex latest = graph.vertex(latest(address).of(address));
    List<Vertex> ends = new ArrayList<>();
    if (latest != null) {
      // With a close hand-off, the latest step by the clock need not be in the last incarnation.
      handOffs.edges(latest.actor).forEach(edge -> ends.add(lastOfLife(edge, until)));
      ends.add(latest);
      latest(address).ofNamesakes(address).stream()
          .map(graph::vertex)
          .filter(Objects::nonNull)
          .forEach(ends::add);
    }
    Set<Vertex> known =
        new TreeSet<>(
            Comparator.<Vertex>comparingLong(step -> step.clock)
                .thenComparingLong(step -> step.id));
    for (Vertex end : ends) {
      for (Vertex on = end; on != null && on.clock >= trial.clock; on = graph.vertex(on.previous)) {
        work++;
        if (on.kind == RecordKind.STEP && on.clock <= until) {
          known.add(on);
        }
      }
    }
    LongArrayList possible = new LongArrayList();
    int searches = 0;
    int sure = 0;
    for (Vertex step : known) {
      Answer after = sure > 0 ? Answer.YES : search.before(trial.record, step.id, null);
      searches += sure > 0 ? 0 : 1;
      sure += after == Answer.YES ? 1 : 0;
      if (after != Answer.NO) {
        possible.add(step.id);
      }
      if (sure > trial.check.clause.withinSteps() || searches == SEARCHES_FOR_A_CHAIN) {
        break;
      }
    }
    return possible;
  }

  private Vertex lastOfLife(Vertex edge, long until) {
    Vertex last = edge;
    for (Vertex on = edge; on != null && on.clock <= until; on = graph.vertex(on.next)) {
      work++;
      last = on;
    }
    return last;
  }

  /**
   * How many of the walked steps are after the trigger; usually all are. If a step's order is
   * unknown, the result is its index, complemented.
   */
  private int countAfter(long trigger) {
    int after = 0;
    int notAfter = steps.size();
    for (int probe = notAfter - 1; after < notAfter; probe = (after + notAfter) / 2) {
      Answer answer = search.before(trigger, steps.getLong(probe), null);
      if (answer == Answer.UNKNOWN) {
        return ~probe;
      }
      after = answer == Answer.YES ? probe + 1 : after;
      notAfter = answer == Answer.YES ? notAfter : probe;
    }
    return after;
  }

  /**
   * Lists an actor's steps between two clocks, going back from a record, and returns the doubt that
   * some are missing. Steps that began after {@code notAfter} are left out.
   */
  private Doubt walk(long start, long from, long until, long notAfter, int limit) {
    steps.clear();
    long record = start;
    long reached = 0;
    while (record != Stamp.NONE && steps.size() < limit) {
      work++;
      if (!graph.load(record, at)) {
        return doubtOfMissing(record, from, reached);
      }
      reached = at.clock;
      if (at.clock < from) {
        return Doubt.NONE;
      }
      boolean later =
          at.clock > until || (Stamp.node(record) == Stamp.node(notAfter) && record > notAfter);
      if (at.kind == RecordKind.STEP && !later) {
        steps.add(record);
      }
      record = at.previous;
      if (at.kind == RecordKind.START && graph.isEntity(at)) {
        Doubt earlierLife =
            coverage.hidesHandOff(from, at.clock) ? Doubt.LOST : coverage.links(from, at.clock);
        if (earlierLife != Doubt.NONE) {
          return earlierLife;
        }
        record = handOffs.across(at, from);
      }
    }
    return Doubt.NONE;
  }

  /** For a record that a walk cannot load. {@code reached} is the clock of the next, or 0. */
  private Doubt doubtOfMissing(long record, long from, long reached) {
    if (record == Stamp.UNKNOWN) {
      return Doubt.LOST;
    }
    if (graph.log().isExpired(record)) {
      // A match is woken by each step, so what has expired has been counted.
      return Doubt.NONE;
    }
    // It lies in some loss. If there was none since the count began, it is from before that.
    return reached == 0 || hasExpired(from) ? Doubt.LOST : coverage.links(from, reached);
  }

  private LatestSteps latest(long address) {
    return index.latestSteps(index.stripe(address));
  }
}
