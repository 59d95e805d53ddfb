package io.causeline.engine.match;

import io.causeline.engine.chain.Chain;
import io.causeline.engine.chain.Summary;
import io.causeline.engine.log.Excerpt;
import io.causeline.engine.log.Fact;
import io.causeline.engine.log.Graph;
import io.causeline.engine.log.Vertex;
import io.causeline.engine.loss.Ids;
import io.causeline.engine.order.Answer;
import io.causeline.report.Event;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.rules.ActorPattern;
import io.causeline.rules.Clause;
import io.causeline.wire.Keys;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Picks the records that show a violation: for its report, or to keep in case there is one. */
final class Evidence {
  static final int FOOTHOLDS = 14;
  private static final int STEPS_SHOWN_FOR_A_DEADLINE = 10;
  private static final int CALLBACK_LOOK_AHEAD = 32;

  private final Orders orders;
  private final Graph graph;
  private final Counter counter;
  private final StepWindow stepWindow;

  /** The path from a trigger to the actor that owes an event, and the steps that it took. */
  private record Way(LongArrayList path, LongArrayList steps, boolean cutShort) {
    Way(LongArrayList path, LongArrayList steps) {
      this(path, steps, false);
    }
  }

  Evidence(Orders orders, Counter counter, StepWindow stepWindow) {
    this.orders = orders;
    this.graph = orders.graph();
    this.counter = counter;
    this.stepWindow = stepWindow;
  }

  /** {@code partner} is the other event of a concurrent pair, or {@link Stamp#NONE}. */
  static String reportId(Trial trial, long partner) {
    Check check = trial.check;
    List<Object> parts =
        new ArrayList<>(List.of(check.rule.name(), check.rule.whenTokens(), check.clause.tokens()));
    if (partner != Stamp.NONE) {
      parts.addAll(List.of(Math.min(trial.record, partner), Math.max(trial.record, partner)));
    } else {
      parts.add(trial.record);
      for (int variable = 0; variable < check.rule.whenVariableCount(); variable++) {
        parts.add(Keys.code(trial.bindings()[variable]));
      }
    }
    return Ids.of(parts.toArray());
  }

  /** The values of some variables, by name. A variable with no value is left out. */
  static Map<String, Object> named(Trial trial, List<Integer> variables) {
    Map<String, Object> values = new LinkedHashMap<>();
    for (int variable : variables) {
      Object value = trial.bindings()[variable];
      if (value != null && value != Route.UNBOUND) {
        values.put(trial.check.rule.variables().get(variable), value);
      }
    }
    return values;
  }

  long clockOf(long record) {
    Vertex vertex = graph.vertex(record);
    return vertex == null ? 0 : vertex.clock;
  }

  /** The events that a report on this ruling names as its matches. */
  LongArrayList matches(Trial trial, Ruling ruling) {
    return trial.check.clause.negated()
        ? ruling.counted
        : counter.matching(trial, ruling.settledAt);
  }

  /** Null if the trigger's own record is gone. */
  @Nullable Report report(
      String id, Trial trial, Ruling ruling, LongArrayList matches, long settledAt) {
    Check check = trial.check;
    Clause clause = check.clause;
    Chain chain = new Chain(graph);
    Event trigger = chain.event(trial.record);
    if (trigger == null) {
      return null;
    }
    chain.addCauses(trial.record);
    long later = trial.record;
    for (int at = trial.earlier.size() - 1; at >= 0; at--) {
      addOrder(chain, trial.earlier.get(at), later);
      later = trial.earlier.get(at);
    }
    if (clause.negated() && (clause.relation().backward() || clause.relation().forward())) {
      ruling.paths.forEach(chain::addPath);
    } else if (clause.relation().forward()) {
      Way way = wayToActor(trial, ruling, CALLBACK_LOOK_AHEAD);
      chain.addPath(way.path());
      chain.addSteps(way.steps(), ruling.stepsKnown);
      chain.require(isWhole(way, trial, ruling));
    }
    List<Event> matched = new ArrayList<>();
    for (long match : matches) {
      Event event = !clause.negated() && chain.isFull() ? null : chain.event(match);
      chain.require(event != null);
      if (event != null) {
        matched.add(event);
        chain.addCauses(match);
      }
    }
    boolean onHistory =
        check.closesWithHistory()
            || (!clause.negated() && check.rule.history() != null && clause.relation().backward());
    return new Report(
        id,
        check.rule.name(),
        clause.number(),
        clause.text(),
        Summary.of(
            trigger, clause, matched, ruling.steps > clause.withinSteps() && check.hasSteps()),
        named(trial, IntStream.range(0, check.rule.whenVariableCount()).boxed().toList()),
        trigger.id(),
        matched.stream().map(Event::id).toList(),
        clause.negated() ? null : clause.target().text(),
        chain.isComplete(),
        onHistory ? "history" : null,
        Times.instant(settledAt),
        null,
        chain.events(),
        chain.links());
  }

  private boolean isWhole(Way way, Trial trial, Ruling ruling) {
    if (trial.check.hasSteps()) {
      return ruling.stepsKnown
          && way.steps().size() == ruling.steps
          && (ruling.steps == 0 || !way.path().isEmpty());
    }
    // A path that came about after the trigger's excerpt was made may have expired since.
    return !way.path().isEmpty()
        || trial.check.namedActors.isEmpty()
        || !(way.cutShort() || stepWindow.hasExpired(trial.clock));
  }

  private void addOrder(Chain chain, long earlier, long later) {
    boolean found = orders.search().before(earlier, later, null) == Answer.YES;
    chain.require(found);
    if (found) {
      chain.addPath(orders.search().path());
    }
  }

  private Way wayToActor(Trial trial, Ruling ruling, int lookAhead) {
    List<ActorPattern> actors = trial.check.namedActors;
    if (actors.isEmpty()) {
      return new Way(new LongArrayList(), new LongArrayList());
    }
    LongArrayList steps = new LongArrayList();
    if (trial.check.hasSteps()) {
      long address = StepWindow.address(trial.check, trial.bindings());
      long countedTo = ruling.lastStep != Stamp.NONE ? Long.MAX_VALUE : Stamp.clock(ruling.state);
      steps =
          ruling.stepsKnown
              ? stepWindow.counted(address, ruling, trial.clock, countedTo)
              : stepWindow.possible(address, trial, ruling.closesAt);
      if (!ruling.stepsKnown || steps.size() == ruling.steps) {
        boolean found =
            !steps.isEmpty()
                && orders.search().before(trial.record, steps.getLong(0), null) == Answer.YES;
        if (found || ruling.stepsKnown) {
          return new Way(found ? orders.search().path() : new LongArrayList(), steps);
        }
      }
    }
    LongArrayList path = new LongArrayList();
    boolean cutShort = false;
    for (int at = 0; at < actors.size() && path.isEmpty(); at++) {
      List<ActorPattern> actor = List.of(actors.get(at));
      path =
          orders
              .effects()
              .pathTo(
                  trial.record,
                  4 * Chain.EVENTS_MAX,
                  lookAhead,
                  on ->
                      !on.onStrand
                          && on.clock <= ruling.closesAt
                          && counter.isAmong(on, actor, trial.bindings()));
      cutShort |= orders.effects().wasCutShort();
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

  /** Adds what the report on an open match would need. */
  void addChainOf(Trial trial, Ruling ruling, LongLinkedOpenHashSet into) {
    orders.causes().collect(trial.record, 2 * Chain.EVENTS_MAX, into);
    long later = trial.record;
    for (int at = trial.earlier.size() - 1; at >= 0; at--) {
      if (orders.search().before(trial.earlier.get(at), later, null) == Answer.YES) {
        into.addAll(orders.search().path());
      }
      later = trial.earlier.get(at);
    }
    if (trial.check.clause.relation().forward()
        && !trial.check.clause.negated()
        && ruling.stepsKnown) {
      Way way = wayToActor(trial, ruling, 0);
      into.addAll(way.path());
      into.addAll(way.steps());
    }
  }

  /**
   * Stores an event's footholds, and the records that a chain may show. Names and values lie in
   * other cache lines, so footholds go without them unless a path or a {@code through} needs them.
   */
  byte[] excerpt(long event, LongLinkedOpenHashSet shown, boolean namesFootholds) {
    List<Fact> facts = new ArrayList<>();
    for (long foothold : orders.effects().first(event, FOOTHOLDS)) {
      Vertex vertex = namesFootholds || shown.contains(foothold) ? null : graph.vertex(foothold);
      if (vertex == null) {
        shown.add(foothold);
      } else {
        facts.add(Fact.bare(vertex));
      }
    }
    for (long record : shown) {
      Fact fact = graph.fact(record);
      if (fact != null) {
        facts.add(fact);
      }
    }
    return Excerpt.encode(facts);
  }
}
