package io.causeline.engine.judge;

import io.causeline.engine.chain.ChainBuilder;
import io.causeline.engine.chain.Furthest;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.order.Effects;
import io.causeline.engine.order.Graph;
import io.causeline.engine.order.Order;
import io.causeline.engine.order.Search;
import io.causeline.engine.order.Steps;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Route;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.state.Rows;
import io.causeline.report.Event;
import io.causeline.rules.ActorPattern;
import io.causeline.rules.Pattern;
import io.causeline.wire.EventKind;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds the way from a trigger to the actor that owes it an event. */
final class Ways {
  private static final int STEPS_SHOWN_FOR_A_DEADLINE = 10;
  private static final int EFFECTS_MAX = 4 * ChainBuilder.EVENTS_MAX;

  private final Key key;
  private final Orders orders;

  /**
   * The path to the actor, and the steps that it took.
   *
   * @param whole nothing that a chain should hold of them is missing
   */
  record Way(LongArrayList path, List<Vertex> steps, boolean stepsAreInOrder, boolean whole) {}

  Ways(Key key, Orders orders) {
    this.key = key;
    this.orders = orders;
  }

  /** The paths between the events of a {@code when} sequence. One that is not found is empty. */
  List<LongArrayList> ofSequence(Trial trial) {
    List<LongArrayList> paths = new ArrayList<>();
    int later = trial.cell;
    for (int at = trial.earlier.size() - 1; at >= 0; at--) {
      paths.add(orders.search(trial.earlier.get(at), later, null).path());
      later = trial.earlier.get(at);
    }
    return paths;
  }

  Way toActor(Trial trial, Ruling ruling) {
    StepWindow.Count count = ruling.steps;
    List<Vertex> steps = List.of();
    if (count != null) {
      long begins = key.futureBegins(trial.check, trial.cell);
      long from = begins - key.skewSince(begins);
      boolean known = count.doubt() == null;
      if (count.undecided() != null) {
        key.graph().noteUndecidedInChain(count.through());
      }
      if (known) {
        steps =
            Steps.upTo(key.graph(), count.last(), trial.check.rule.services(), from, count.steps())
                .steps();
      } else if (ruling.verdict == Ruling.Verdict.VIOLATED) {
        // Suspects go without: they come in floods, and a loss makes each step cost a search.
        steps = possibleSteps(trial, from, ruling.closesAt);
      }
      // Where the count is in doubt, the first steps may not be after the trigger at all.
      LongArrayList path = new LongArrayList();
      for (int at = 0;
          at < (known ? Math.min(1, steps.size()) : steps.size()) && path.isEmpty();
          at++) {
        path = Search.before(key.graph(), key.vertex(trial.cell), steps.get(at).id, null).path();
      }
      if (known && steps.size() == count.steps()) {
        return new Way(path, steps, true, steps.isEmpty() || !path.isEmpty());
      } else if (!path.isEmpty()) {
        return new Way(path, steps, known, false);
      }
    }
    Way byEffects =
        byEffects(
            trial,
            ruling,
            count == null
                ? key.busyIndex(trial.check) == null ? STEPS_SHOWN_FOR_A_DEADLINE : 1
                : count.doubt() == null ? count.steps() : trial.check.clause.withinSteps());
    if (count == null) {
      return byEffects;
    }
    List<Vertex> all = new ArrayList<>(byEffects.steps);
    steps.stream()
        .filter(step -> byEffects.steps.stream().noneMatch(shown -> shown.id == step.id))
        .forEach(all::add);
    return new Way(byEffects.path, all, count.doubt() == null, false);
  }

  /**
   * Says how far the trigger's request got. If no event fits the clause, it also says whether the
   * actor that owes one has stopped.
   */
  void explain(
      ChainBuilder chain, Event shown, Way way, Trial trial, Ruling ruling, boolean hasNoMatch) {
    Graph graph = key.graph();
    Vertex trigger = graph.findForChain(trial.record, trial.clock);
    boolean causal = trial.check.relation.causal();
    // Where some events did count, the request got all the way.
    if (trigger == null
        || !ruling.counted.isEmpty()
        || (!causal && key.busyIndex(trial.check) != null)) {
      return;
    }
    long until = ruling.closesAt == Rows.NEVER ? ruling.settledAt : ruling.closesAt;
    var furthest = new Furthest(graph, chain, shown, until);
    if (causal || (way.path.isEmpty() && hasNoMatch)) {
      furthest.addBranches(trigger, record -> mayGiveEvent(record, trial));
    }
    if (!hasNoMatch || (ruling.steps != null && ruling.steps.closes(trial.check))) {
      return;
    }
    Vertex reached = way.path.isEmpty() ? null : graph.findForChain(way.path.topLong(), 0);
    if (reached != null) {
      furthest.owedBy(reached);
    } else if (owing(trial).stream().anyMatch(it -> isActor(trigger, it, trial) == Answer.YES)) {
      furthest.owedBy(trigger);
    }
    furthest.addStops();
  }

  /** An actor that only has to receive the event cannot make it. */
  private static boolean mayGiveEvent(Vertex record, Trial trial) {
    return trial.check.clause.target().alternatives().stream()
            .noneMatch(pattern -> pattern.kind() == EventKind.RECEIVE)
        && owing(trial).stream().anyMatch(actor -> isActor(record, actor, trial) == Answer.YES);
  }

  private static Answer isActor(Vertex record, ActorPattern actor, Trial trial) {
    Object wanted = actor.id() == null ? null : Route.valueOf(actor.id(), trial.bindings);
    return Route.isActor(record.type.role, record.actorId(), actor, wanted);
  }

  /** The first steps that may be after the trigger. */
  private List<Vertex> possibleSteps(Trial trial, long from, long until) {
    List<Vertex> possible = new ArrayList<>();
    int sure = 0;
    for (Vertex step :
        Steps.earliest(
            key.graph(), trial.stepper(), from, Math.min(until, key.moment.frontier()))) {
      Order order =
          sure > 0 ? Order.YES : Search.before(key.graph(), key.vertex(trial.cell), step.id, null);
      if (order.doubt() == Doubt.UNDECIDED) {
        // The path may cross by a record that was read before its writer learnt its position.
        key.graph().noteUndecidedInChain(step.clock);
      }
      Answer after = order.answer();
      sure += after == Answer.YES ? 1 : 0;
      if (after != Answer.NO) {
        possible.add(step);
      }
      if (sure > trial.check.clause.withinSteps()) {
        break;
      }
    }
    return possible;
  }

  private Way byEffects(Trial trial, Ruling ruling, int stepsShown) {
    Graph graph = key.graph();
    Vertex trigger = graph.findForChain(trial.record, trial.clock);
    if (trigger == null) {
      return new Way(new LongArrayList(), List.of(), true, false);
    }
    boolean cutShort = false;
    for (ActorPattern actor : owing(trial)) {
      boolean[] metUnknownId = {false};
      Effects.Way way =
          Effects.wayTo(
              graph,
              trigger,
              ruling.closesAt,
              EFFECTS_MAX,
              record -> isOf(record, actor, trial, metUnknownId));
      cutShort |= way.cutShort() || metUnknownId[0];
      LongArrayList path = way.path();
      Vertex reached = path.isEmpty() ? null : graph.findForChain(path.topLong(), trial.clock);
      if (reached != null) {
        Steps.Found taken = Effects.stepsFrom(graph, reached, ruling.closesAt, stepsShown + 1);
        List<Vertex> steps =
            taken.steps().stream()
                .filter(step -> step.id != trial.record)
                .limit(stepsShown)
                .toList();
        if (!steps.isEmpty() && steps.get(0).id != reached.id) {
          path.add(steps.get(0).id);
        }
        return new Way(path, steps, true, taken.doubt() == null);
      }
    }
    return new Way(new LongArrayList(), List.of(), true, !cutShort);
  }

  /** The actors that could give the event, those that the trigger's values single out first. */
  private static List<ActorPattern> owing(Trial trial) {
    return trial.check.clause.target().alternatives().stream()
        .map(Pattern::actor)
        .map(
            actor ->
                actor.id() != null && Route.valueOf(actor.id(), trial.bindings) == Route.UNBOUND
                    ? new ActorPattern(actor.kind(), null, List.of())
                    : actor)
        .distinct()
        .sorted(Comparator.comparing(actor -> actor.id() == null))
        .toList();
  }

  /**
   * Where any of many actors would do, the way goes on to the first step that the trigger caused.
   */
  private boolean isOf(Vertex record, ActorPattern actor, Trial trial, boolean[] metUnknownId) {
    Answer among = record.onStrand ? Answer.NO : isActor(record, actor, trial);
    metUnknownId[0] |= among == Answer.UNKNOWN;
    if (among == Answer.UNKNOWN && record.type.role.provisional()) {
      key.graph().noteUndecidedInChain(record.clock);
    }
    return among == Answer.YES
        && (actor.id() != null || (record.type.mayBeStep() && record.id != trial.record));
  }
}
