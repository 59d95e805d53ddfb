package io.causeline.engine.match;

import io.causeline.engine.chain.Chain;
import io.causeline.engine.chain.Summary;
import io.causeline.engine.log.Fact;
import io.causeline.engine.log.Graph;
import io.causeline.engine.log.Vertex;
import io.causeline.engine.loss.Ids;
import io.causeline.engine.match.Ways.Way;
import io.causeline.engine.order.Answer;
import io.causeline.report.Event;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.rules.Clause;
import io.causeline.rules.Relation;
import io.causeline.wire.Keys;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes a violation's report from the records that show it. */
final class Evidence {
  private static final int CALLBACK_LOOK_AHEAD = 32;
  private static final int MATCHES_SHOWN = 3;

  private final Orders orders;
  private final Graph graph;
  private final KeyView view;
  private final Routes routes;
  private final Ways ways;

  Evidence(KeyView view, Routes routes, Orders orders, Ways ways) {
    this.orders = orders;
    this.graph = orders.graph();
    this.view = view;
    this.routes = routes;
    this.ways = ways;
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
    return trial.check.clause.negated() ? ruling.counted : nearest(trial, ruling);
  }

  /** Those that count, the nearest that do not, and the first that turned up after the verdict. */
  private LongArrayList nearest(Trial trial, Ruling ruling) {
    LongArrayList all = matching(trial, ruling.settledAt);
    List<Long> byDistance =
        all.stream()
            .filter(match -> !ruling.counted.contains((long) match))
            .sorted(Comparator.comparingLong(match -> Math.abs(clockOf(match) - trial.clock)))
            .toList();
    LongOpenHashSet shown = new LongOpenHashSet(ruling.counted);
    // Where there were too few to reach the clause's count, none was tried, and all may count.
    int earlier = MATCHES_SHOWN + (shown.isEmpty() ? trial.check.clause.count() - 1 : 0);
    byDistance.stream()
        .filter(match -> clockOf(match) <= ruling.settledAt)
        .limit(earlier)
        .forEach(shown::add);
    byDistance.stream()
        .filter(match -> clockOf(match) > ruling.settledAt)
        .limit(MATCHES_SHOWN)
        .forEach(shown::add);
    all.retainAll(shown);
    return all;
  }

  /** Null if the trigger is gone, or a forbidden event or the path to it. */
  @Nullable Report report(
      String id, Trial trial, Ruling ruling, LongArrayList matches, long settledAt) {
    Check check = trial.check;
    Clause clause = check.clause;
    Chain chain = new Chain(graph);
    Event trigger = chain.event(trial.record);
    if (trigger == null || (clause.negated() && !canShow(matches, ruling))) {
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
      Way way = ways.of(trial, ruling, CALLBACK_LOOK_AHEAD);
      chain.addPath(way.path());
      chain.addSteps(way.steps(), ruling.stepsKnown);
      chain.require(ways.isWhole(way, trial, ruling));
    }
    List<Event> matched = new ArrayList<>();
    LongArrayList shown = new LongArrayList();
    for (long match : matches) {
      Event event = !clause.negated() && chain.isFull() ? null : chain.event(match);
      chain.require(event != null);
      if (event != null) {
        matched.add(event);
        shown.add(match);
        chain.addCauses(match);
      }
    }
    if (!matched.isEmpty()) {
      Chain triggersCauses = new Chain(graph);
      triggersCauses.addCauses(trial.record);
      shown.forEach((long match) -> chain.relate(match, triggersCauses));
    }
    List<String> assumptions = assumptions(trial, ruling, matches);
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
        assumptions.isEmpty() ? null : assumptions.get(0),
        Times.instant(settledAt),
        null,
        chain.events(),
        chain.links(),
        assumptions,
        !clause.negated() && !check.target.hasMatched,
        check.rule.text());
  }

  private boolean canShow(LongArrayList forbidden, Ruling ruling) {
    Chain proof = new Chain(graph);
    forbidden.forEach((long match) -> proof.event(match));
    ruling.paths.forEach(proof::addPath);
    return !forbidden.isEmpty() && !proof.lacksEvents();
  }

  private List<String> assumptions(Trial trial, Ruling ruling, LongArrayList matches) {
    Clause clause = trial.check.clause;
    Relation relation = clause.relation();
    List<String> assumptions = new ArrayList<>();
    if (trial.check.closesWithHistory()
        || (!clause.negated() && trial.check.rule.history() != null && relation.backward())) {
      assumptions.add(Report.HISTORY);
    }
    boolean restsOnNoOrder = !clause.negated() || relation == Relation.CONCURRENT_WITH;
    if (restsOnNoOrder && mayBeOrderedOutside(trial, ruling, matches)) {
      assumptions.add(Report.NO_OUTSIDE_ORDER);
    }
    return assumptions;
  }

  /**
   * Whether a match and the trigger are unordered, but one has a root that the other could prompt.
   */
  private boolean mayBeOrderedOutside(Trial trial, Ruling ruling, LongArrayList shown) {
    Relation relation = trial.check.clause.relation();
    long triggersRoot = relation.forward() || shown.isEmpty() ? 0 : latestRoot(trial.record);
    for (long match : relation.backward() ? matching(trial, ruling.settledAt) : shown) {
      if ((clockOf(match) < triggersRoot
              && orders.search().before(match, trial.record, null) != Answer.YES)
          || (!relation.backward()
              && trial.clock < latestRoot(match)
              && orders.search().before(trial.record, match, null) != Answer.YES)) {
        return true;
      }
    }
    return false;
  }

  /** The clock of the latest root among an event's causes, or 0. */
  private long latestRoot(long event) {
    LongArrayList causes = new LongArrayList();
    orders.causes().collect(event, Chain.EVENTS_MAX, causes);
    long latest = 0;
    for (long id : causes) {
      Vertex cause = graph.vertex(id);
      if (cause != null && cause.kind == RecordKind.ROOT && cause.cause == Stamp.NONE) {
        latest = Math.max(latest, cause.clock);
      }
    }
    return latest;
  }

  private void addOrder(Chain chain, long earlier, long later) {
    boolean found = orders.search().before(earlier, later, null) == Answer.YES;
    chain.require(found);
    if (found) {
      chain.addPath(orders.search().path());
    }
  }

  /** The events that match the clause's pattern in any order, until a report stops growing. */
  private LongArrayList matching(Trial trial, long settledAt) {
    LongArrayList records = new LongArrayList();
    for (int cell = 0; cell < view.cells.size(); cell++) {
      Fact fact =
          view.isOf(cell, trial.check.target)
                  && view.cells.record(cell) != trial.record
                  && view.cells.clock(cell) - Partition.GROWTH_MICROS <= settledAt
              ? view.fact(cell)
              : null;
      if (fact != null) {
        long record = fact.vertex().id;
        routes.forEachMatch(
            fact,
            trial.check.target,
            trial.bindings(),
            (answer, bindings) -> {
              if (answer == Answer.YES && (records.isEmpty() || records.topLong() != record)) {
                records.add(record);
              }
            });
      }
    }
    return records;
  }
}
