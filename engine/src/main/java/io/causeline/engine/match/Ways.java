package io.causeline.engine.match;

import io.causeline.engine.chain.Chain;
import io.causeline.engine.log.Graph;
import io.causeline.engine.log.Vertex;
import io.causeline.engine.order.Answer;
import io.causeline.rules.ActorPattern;
import io.causeline.rules.Pattern;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds the way from a trigger to the actor that owes it an event. */
final class Ways {
  private static final int STEPS_SHOWN_FOR_A_DEADLINE = 10;

  private final Orders orders;
  private final Graph graph;
  private final StepWindow stepWindow;
  private boolean meetsUnknownId;

  /**
   * The path to the actor, and the steps that it took.
   *
   * @param cutShort there may be a path, but the trigger has too many nearer effects, or an id is
   *     unknown
   */
  record Way(LongArrayList path, LongArrayList steps, boolean cutShort) {
    Way(LongArrayList path, LongArrayList steps) {
      this(path, steps, false);
    }
  }

  Ways(Orders orders, StepWindow stepWindow) {
    this.orders = orders;
    this.graph = orders.graph();
    this.stepWindow = stepWindow;
  }

  Way of(Trial trial, Ruling ruling, int lookAhead) {
    List<ActorPattern> actors = owing(trial);
    LongArrayList steps = new LongArrayList();
    if (trial.check.hasSteps()) {
      long address = StepWindow.address(trial.check, trial.bindings());
      long countedTo = ruling.lastStep != Stamp.NONE ? Long.MAX_VALUE : Stamp.clock(ruling.state);
      steps =
          ruling.stepsKnown
              ? stepWindow.counted(address, ruling, trial.clock, countedTo)
              : stepWindow.possible(address, trial, ruling.closesAt);
      if (!ruling.stepsKnown || steps.size() == ruling.steps) {
        // Where the count is in doubt, the first steps may not be after the trigger at all.
        boolean found =
            steps
                .longStream()
                .limit(ruling.stepsKnown ? 1 : steps.size())
                .anyMatch(step -> orders.search().before(trial.record, step, null) == Answer.YES);
        if (found || ruling.stepsKnown) {
          return new Way(found ? orders.search().path() : new LongArrayList(), steps);
        }
      }
    }
    LongArrayList path = new LongArrayList();
    boolean cutShort = false;
    for (int at = 0; at < actors.size() && path.isEmpty(); at++) {
      ActorPattern actor = actors.get(at);
      meetsUnknownId = false;
      path =
          orders
              .effects()
              .pathTo(
                  trial.record,
                  4 * Chain.EVENTS_MAX,
                  lookAhead,
                  on -> !on.onStrand && on.clock <= ruling.closesAt && isOf(on, actor, trial));
      cutShort |= meetsUnknownId || orders.effects().wasCutShort();
    }
    if (path.isEmpty()) {
      return new Way(path, steps, cutShort);
    }
    int counted = ruling.stepsKnown ? ruling.steps : trial.check.clause.withinSteps();
    LongArrayList following =
        stepsFrom(
            path.topLong(),
            trial.record,
            trial.check.hasSteps() ? counted : STEPS_SHOWN_FOR_A_DEADLINE,
            ruling.closesAt);
    if (!following.isEmpty() && following.getLong(0) != path.topLong()) {
      path.add(following.getLong(0));
    }
    steps.removeAll(following);
    following.addAll(steps);
    return new Way(path, following);
  }

  /** The actors that could give the event, those that the trigger's values single out first. */
  private static List<ActorPattern> owing(Trial trial) {
    return trial.check.clause.target().alternatives().stream()
        .map(Pattern::actor)
        .map(
            actor ->
                actor.id() != null && Route.valueOf(actor.id(), trial.bindings()) == Route.UNBOUND
                    ? new ActorPattern(actor.kind(), null, List.of())
                    : actor)
        .distinct()
        .sorted(Comparator.comparing(actor -> actor.id() == null))
        .toList();
  }

  /**
   * Where any of many actors would do, the way goes on to the first step that the trigger caused.
   */
  private boolean isOf(Vertex record, ActorPattern actor, Trial trial) {
    Answer among = Route.isAmong(graph, record, List.of(actor), trial.bindings());
    meetsUnknownId |= among == Answer.UNKNOWN;
    return among == Answer.YES
        && (actor.id() != null || (record.kind == RecordKind.STEP && record.id != trial.record));
  }

  private LongArrayList stepsFrom(long first, long trigger, int limit, long until) {
    LongArrayList steps = new LongArrayList();
    Vertex at = new Vertex();
    for (long id = first;
        steps.size() < limit && graph.load(id, at) && at.clock <= until;
        id = at.next) {
      if (at.kind == RecordKind.STEP && id != trigger) {
        steps.add(id);
      }
    }
    return steps;
  }

  boolean isWhole(Way way, Trial trial, Ruling ruling) {
    if (trial.check.hasSteps()) {
      return ruling.stepsKnown
          && way.steps().size() == ruling.steps
          && (ruling.steps == 0 || !way.path().isEmpty());
    }
    // A path that came about after the trigger's excerpt was made may have expired since.
    return !way.path().isEmpty() || !(way.cutShort() || stepWindow.hasExpired(trial.clock));
  }
}
