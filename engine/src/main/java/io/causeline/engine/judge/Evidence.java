package io.causeline.engine.judge;

import io.causeline.engine.chain.ChainBuilder;
import io.causeline.engine.chain.Cuts;
import io.causeline.engine.chain.DeadLetters;
import io.causeline.engine.chain.Flow;
import io.causeline.engine.chain.Matches;
import io.causeline.engine.chain.Standings;
import io.causeline.engine.chain.Summary;
import io.causeline.engine.gap.Ids;
import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.order.Graph;
import io.causeline.engine.order.NotYet;
import io.causeline.engine.order.Order;
import io.causeline.engine.order.Through;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Route;
import io.causeline.engine.protocol.Walk;
import io.causeline.engine.state.Notes;
import io.causeline.engine.state.Row;
import io.causeline.report.Event;
import io.causeline.report.NodeState;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.rules.Clause;
import io.causeline.rules.Relation;
import io.causeline.wire.Keys;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a violation's report from the records that show it: picks the matches to name, and has
 * their chains and the trigger's fetched. The verdict is already made, and nothing here changes it.
 * If a record that the report cannot do without is gone, there is no report, and {@link #lack} is
 * the reason of the gap that takes its place.
 */
final class Evidence {
  private static final int MATCHES_SHOWN = 3;

  private static final class Fetched {
    List<LongArrayList> paths = List.of();
    List<LongArrayList> sequence = List.of();
    Ways.@Nullable Way way;
  }

  private final Key key;
  private final Row row;
  private final Orders orders;
  private final Absence absence;
  private final Ways ways;

  /** That of the report which is being made. */
  private @Nullable Flow flow;

  /** Why the last report that could not be made was not. */
  Doubt lack = Doubt.EVIDENCE;

  /**
   * The clock of the latest record that the last report shows in part, for lack of its outcome, or
   * 0.
   */
  long undecidedAt;

  Evidence(Key key, Orders orders, Ways ways, Absence absence) {
    this.absence = absence;
    this.key = key;
    this.orders = orders;
    this.ways = ways;
    row = key.row;
  }

  /** {@code partner} is the other event of a concurrent pair, or {@link Row#NO_CELL}. */
  String reportId(Trial trial, int partner) {
    Check check = trial.check;
    List<Object> parts =
        new ArrayList<>(List.of(check.rule.name(), check.rule.whenTokens(), check.clause.tokens()));
    if (partner != Row.NO_CELL) {
      parts.add(Math.min(trial.record, row.id(partner)));
      parts.add(Math.max(trial.record, row.id(partner)));
    } else {
      parts.add(trial.record);
      for (int variable = 0; variable < check.rule.whenVariableCount(); variable++) {
        Object value = trial.bindings[variable];
        parts.add(Keys.code(value));
        // Two elements of one collection may have been made to share a code.
        if (check.hasSeveralWays && value instanceof String) {
          parts.add(value);
        }
      }
    }
    return Ids.of(parts.toArray());
  }

  /** For a trial of rules, which counts far more violations than it shows. */
  static Report withoutChain(String id, Trial trial, long settledAt) {
    Check check = trial.check;
    return new Report(
        id,
        check.rule.name(),
        check.clause.number(),
        check.clause.text(),
        "",
        named(trial, IntStream.range(0, check.rule.whenVariableCount()).boxed().toList()),
        ChainBuilder.idOf(trial.record, 0),
        List.of(),
        null,
        false,
        null,
        Times.instant(settledAt),
        null,
        List.of(),
        List.of());
  }

  /** The values of some variables, by name. A variable with no value is left out. */
  static Map<String, Object> named(Trial trial, List<Integer> variables) {
    Map<String, Object> values = new LinkedHashMap<>();
    for (int variable : variables) {
      Object value = trial.bindings[variable];
      if (value != null && value != Route.UNBOUND) {
        values.put(trial.check.rule.variables().get(variable), value);
      }
    }
    return values;
  }

  /**
   * The cells that a report names as its matches: those that count and, where too few do, the
   * nearest that do not and the first that turned up after the verdict.
   */
  IntArrayList matches(Trial trial, Ruling ruling) {
    IntArrayList shown = new IntArrayList(ruling.counted);
    if (!trial.check.clause.needsMatch()) {
      return shown;
    }
    ruling.mayCount.intStream().limit(trial.check.clause.count()).forEach(shown::add);
    BusyKeyIndex busyIndex = key.busyIndex(trial.check);
    if (busyIndex != null) {
      shown.addAll(nearestInIndex(busyIndex, trial, ruling, false));
      if (trial.check.relation.backward()
          && shown.intStream().anyMatch(ruling.mayBeRelated::contains)) {
        nearestInIndex(busyIndex, trial, ruling, false, ruling.mayBeRelated)
            .intStream()
            .filter(cell -> !shown.contains(cell))
            .forEach(shown::add);
      }
      if (growsFully(busyIndex, ruling)) {
        nearestInIndex(busyIndex, trial, ruling, true)
            .intStream()
            .filter(cell -> !shown.contains(cell))
            .forEach(shown::add);
      }
    } else {
      IntArrayList others = matching(key, trial, ruling.settledAt);
      others.removeAll(shown);
      // One that is related but does not count gets a place only if it is free.
      others.sort(
          Comparator.comparing((Integer cell) -> ruling.related.contains((int) cell))
              .thenComparingLong(cell -> Math.abs(row.clock(cell) - trial.clock)));
      others
          .intStream()
          .filter(cell -> row.clock(cell) <= ruling.settledAt)
          .limit(MATCHES_SHOWN)
          .forEach(shown::add);
      // One that may be related keeps no other out.
      others
          .intStream()
          .filter(cell -> row.clock(cell) <= ruling.settledAt)
          .filter(cell -> !ruling.related.contains(cell) && !ruling.mayBeRelated.contains(cell))
          .limit(MATCHES_SHOWN)
          .filter(cell -> trial.check.relation.backward() && !shown.contains(cell))
          .forEach(shown::add);
      others
          .intStream()
          .filter(cell -> row.clock(cell) > ruling.settledAt)
          .limit(MATCHES_SHOWN)
          .forEach(shown::add);
    }
    shown.sort((int one, int other) -> Long.compare(row.clock(one), row.clock(other)));
    return shown;
  }

  /**
   * A very busy key has mostly other requests' events, so only the very nearest are shown. But a
   * first pass, or an earlier owner, may have lacked those from before the verdict, and its stored
   * report cannot gain them.
   */
  private boolean growsFully(BusyKeyIndex busyIndex, Ruling ruling) {
    return key.scope.isLate || ruling.settledAt <= key.scope.takenOverAt || busyIndex.isSmall();
  }

  /** For a missing later event, those are the first that came too late. */
  private IntArrayList nearestInIndex(
      BusyKeyIndex busyIndex, Trial trial, Ruling ruling, boolean onlyLate) {
    return nearestInIndex(busyIndex, trial, ruling, onlyLate, IntSet.of());
  }

  private IntArrayList nearestInIndex(
      BusyKeyIndex busyIndex, Trial trial, Ruling ruling, boolean onlyLate, IntSet skipped) {
    long earliest =
        trial.check.relation.backward() && !onlyLate ? trial.from : ruling.settledAt + 1;
    return busyIndex.nearest(
        trial,
        ruling.settledAt,
        MATCHES_SHOWN,
        earliest,
        ruling.settledAt + Timing.REPORT_GROWS,
        cell ->
            ruling.counted.contains(cell)
                || ruling.related.contains(cell)
                || skipped.contains(cell));
  }

  /** Null if a forbidden event is gone, or the path to it. */
  @Nullable Report report(
      String id, Trial trial, Ruling ruling, IntArrayList matches, long settledAt) {
    Check check = trial.check;
    Clause clause = check.clause;
    Graph graph = key.graph();
    lack = Doubt.EVIDENCE;
    // The stored report has the explanation already.
    boolean grows = row.notes.get(Keys.code(id)) != Notes.ABSENT;
    graph.takeUndecidedInChain();
    Fetched fetched = fetch(trial, ruling, matches, grows);
    List<LongArrayList> paths = fetched.paths;
    boolean lacksPath = ruling.isPresumed && paths.removeIf(LongArrayList::isEmpty);
    List<LongArrayList> sequence = fetched.sequence;
    flow = new Flow(check.rule, trial.bindings);
    flow.needs(trial.record);
    flow.needsToo(record -> row.notes.get(neededCode(trial, record)) != Notes.ABSENT);
    // A report that grows is given only its new matches, but must keep the waits that it had.
    for (int cell : clause.needsMatch() ? matches(trial, ruling) : matches) {
      flow.needs(row.id(cell));
    }
    Stream.concat(paths.stream(), sequence.stream())
        .flatMapToLong(LongArrayList::longStream)
        .forEach(flow::needs);
    Ways.Way way = fetched.way;
    ChainBuilder triggersCauses = matches.isEmpty() ? newChain(trial) : causesOf(trial.cell, trial);
    var outside = new OutsideOrder(key, orders, trial, ruling, matches);
    boolean atRoot =
        !clause.isNever()
            && outside.mayEnterAtRoot(
                cell -> (cell == trial.cell ? triggersCauses : causesOf(cell, trial)).latestRoot());
    boolean inMidFlow = !clause.isNever() && !atRoot && outside.mayEnterAnywhere();
    List<String> assumptions = assumptions(trial, atRoot || inMidFlow);
    if (mayLackEventBeyondCrossing(trial, ruling.settledAt)) {
      assumptions.add(Report.NO_UNMONITORED_JVM);
    }

    ChainBuilder chain = newChain(trial);
    chain.recall(key.recalled(trial.use));
    Event trigger = chain.event(trial.record);
    if (trigger == null || (clause.negated() && !canShow(trial, matches, paths))) {
      return null;
    }
    chain.addCauses(trial.record);
    for (LongArrayList path : sequence) {
      chain.require(!path.isEmpty(), Cuts.PATH);
      chain.addPath(path);
    }
    paths.forEach(chain::addPath);
    chain.require(!lacksPath, Cuts.PATH);
    if (way != null) {
      chain.addPath(way.path());
      chain.addSteps(way.steps(), way.stepsAreInOrder());
      chain.require(way.whole(), Cuts.WAY);
    }
    chain.addRecipients(trial.record);
    boolean violated =
        ruling.verdict == Ruling.Verdict.VIOLATED || (clause.negated() && !ruling.isPresumed);
    Standings standings = new Standings(clause, trigger, violated, trial.skew);
    if (check.hasSteps && way != null && way.whole() && !way.steps().isEmpty()) {
      standings.windowBeganWith(chain.event(way.steps().get(0).id));
    }
    Map<Integer, Event> shown = addMatches(chain, trial, matches);
    List<Event> matched = List.copyOf(shown.values());
    Map<Integer, Through> refusing =
        violated
            ? new Detours(key, orders, trial).addTo(chain, shown.keySet(), settledAt)
            : Map.of();
    var relating = new Matches(graph, chain, trigger, triggersCauses, standings);
    shown.forEach((cell, match) -> relating.relate(match, check.relation, refusing.get(cell)));
    if (clause.needsMatch()) {
      noteUndecidedMatches(trial, matches, settledAt);
    }
    undecidedAt = graph.takeUndecidedInChain();
    chain.require(undecidedAt == 0, Cuts.UNDECIDED);
    // What only explains comes last, so that its questions take no rounds from what is owed.
    if (way != null && violated && !grows) {
      ways.explain(chain, trigger, way, trial, ruling, matched.isEmpty());
    }
    DeadLetters.explain(graph, chain, trial.record);
    graph.takeUndecidedInChain();
    chain.explainCuts(trigger.id());
    if (clause.needsMatch()) {
      // A later look may find other paths, and a new match's fork lies in the chain that is stored.
      flow.neededByWaits
          .longStream()
          .forEach(record -> row.notes.put(trial.record, neededCode(trial, record), 0));
    }
    return new Report(
        id,
        check.rule.name(),
        clause.number(),
        clause.text(),
        Summary.of(
            trigger, clause, matched, ruling.steps != null && ruling.steps.closes(check), violated),
        named(
            trial,
            IntStream.range(0, check.rule.whenVariableCount())
                .boxed()
                .filter(at -> !trial.unsureVariables.contains(at))
                .toList()),
        trigger.id(),
        matched.stream().map(Event::id).toList(),
        clause.needsMatch() ? clause.target().text() : null,
        chain.isComplete(),
        assumptions.isEmpty() ? null : assumptions.get(0),
        Times.instant(settledAt),
        null,
        chain.events(),
        chain.links(),
        assumptions,
        clause.needsMatch() && !check.target.hasMatched,
        check.rule.text(),
        null,
        assumptions.contains(Report.HISTORY) && !absence.isDiscounted(trial),
        inMidFlow,
        check.rule.clauseFingerprints().get(clause.number() - 1),
        null,
        0);
  }

  /** Asks for a report's parts side by side, so that they share their rounds. */
  private Fetched fetch(Trial trial, Ruling ruling, IntArrayList matches, boolean grows) {
    Graph graph = key.graph();
    Fetched fetched = new Fetched();
    List<Runnable> parts = new ArrayList<>();
    // A chain gives up on old records after many rounds, but a report cannot do without these.
    matches.forEach((int cell) -> parts.add(() -> graph.find(row.id(cell), Walk.CAUSES, 0)));
    parts.add(() -> fetched.paths = forbiddenPaths(trial, ruling));
    parts.add(() -> fetched.sequence = ways.ofSequence(trial));
    Supplier<Flow> ofValues = () -> new Flow(trial.check.rule, trial.bindings);
    IntStream.concat(IntStream.of(trial.cell), matches.intStream())
        .mapToLong(row::id)
        .forEach(id -> parts.add(() -> ChainBuilder.fetch(graph, id, trial.clock, ofValues)));
    boolean hasWay = trial.check.relation.forward() && !trial.check.clause.negated();
    // A stored report has its way, which a further match needs only to show how it follows.
    boolean mayGoWithout = grows && !trial.check.hasSteps;
    if (hasWay && !mayGoWithout) {
      parts.add(() -> fetched.way = ways.toActor(trial, ruling));
    }
    NotYet.afterAll(parts, Runnable::run);
    IntPredicate isEffect =
        cell ->
            ChainBuilder.fetch(graph, row.id(cell), trial.clock, ofValues)
                .leads(trial.record, row.id(cell));
    if (hasWay && mayGoWithout && !matches.intStream().allMatch(isEffect)) {
      fetched.way = ways.toActor(trial, ruling);
    }
    return fetched;
  }

  private static long neededCode(Trial trial, long record) {
    return trial.code(Trial.NoteKind.NEEDED_BY_CHAIN, Keys.combine(trial.valuesCode(), record));
  }

  /** A stored report gains only later matches, so it cannot do without these. */
  private void noteUndecidedMatches(Trial trial, IntArrayList shown, long settledAt) {
    for (int use = 0; key.hasUndecided && use < row.useCount; use++) {
      int cell = row.cellOf(use);
      long clock = row.clock(cell);
      if (key.isOf(use, trial.check.target)
          && cell != trial.cell
          && clock <= settledAt
          && key.undecided(cell, trial.check.target) != null
          && key.matches(trial.check, use, trial.bindings) != Answer.NO
          && shown
                  .intStream()
                  .filter(it -> row.clock(it) > clock && row.clock(it) <= trial.clock)
                  .count()
              < MATCHES_SHOWN + trial.check.clause.count() - 1) {
        key.graph().noteUndecidedInChain(clock);
      }
    }
  }

  /** Returns the events of those cells that the chain can show. */
  private Map<Integer, Event> addMatches(ChainBuilder chain, Trial trial, IntArrayList matches) {
    Map<Integer, Event> shown = new LinkedHashMap<>();
    for (int cell : matches) {
      Event event =
          !trial.check.clause.negated() && chain.isFull() ? null : chain.event(row.id(cell));
      chain.require(event != null, Cuts.MATCHES);
      if (event != null) {
        shown.put(cell, event);
        chain.addCauses(row.id(cell));
        chain.addRecipients(row.id(cell));
      }
    }
    return shown;
  }

  /** The witnesses show that there is a path, and not which, so each is searched for here. */
  private List<LongArrayList> forbiddenPaths(Trial trial, Ruling ruling) {
    Relation relation = trial.check.relation;
    List<LongArrayList> paths = new ArrayList<>();
    if (trial.check.clause.negated() && relation != Relation.CONCURRENT_WITH) {
      for (int at = 0; at < ruling.counted.size(); at++) {
        int earlier = relation.backward() ? ruling.counted.getInt(at) : trial.cell;
        int later = relation.backward() ? trial.cell : ruling.counted.getInt(at);
        Through through = Through.of(trial.check.clause.through(), ruling.countedWith.get(at));
        Order order =
            relation.causal()
                ? orders.walkCauses(earlier, later, through)
                : orders.search(earlier, later, through);
        lack = order.doubt() == Doubt.SEARCH ? Doubt.SEARCH : lack;
        paths.add(order.path());
      }
    }
    return paths;
  }

  private boolean canShow(Trial trial, IntArrayList forbidden, List<LongArrayList> paths) {
    ChainBuilder proof = newChain(trial);
    forbidden.forEach((int cell) -> proof.event(row.id(cell)));
    paths.forEach(proof::addPath);
    return !forbidden.isEmpty()
        && !proof.lacksEvents()
        && paths.stream().noneMatch(LongArrayList::isEmpty);
  }

  private List<String> assumptions(Trial trial, boolean mayBeOrderedOutside) {
    Check check = trial.check;
    boolean negated = check.clause.negated();
    List<String> assumptions = new ArrayList<>();
    if (check.clause.isNever()) {
      return assumptions;
    }
    if (check.closesWithHistory
        || (!negated && check.historyFrom != null && check.relation.backward())) {
      assumptions.add(Report.HISTORY);
    }
    if (mayBeOrderedOutside) {
      assumptions.add(Report.NO_OUTSIDE_ORDER);
    }
    if (!negated && check.relation.forward() && mayReachNodeDeclaredGone(trial)) {
      assumptions.add(Report.NODES_GONE);
    }
    return assumptions;
  }

  /** It goes by the crossings of any flow in the window, since a search would cost far more. */
  private boolean mayLackEventBeyondCrossing(Trial trial, long settledAt) {
    Check check = trial.check;
    if (check.clause.isNever() || check.relation == Relation.CONCURRENT_WITH) {
      return false;
    }
    long from = (check.relation.backward() ? trial.from : trial.clock) - trial.skew;
    long to = settledAt + trial.skew;
    // What is recovered from a JVM with no agent is noticed, but what such a JVM recovers is not.
    boolean inwards = key.coverage.mayHaveCrossed(true, /* byRecoveries= */ false, from, to);
    boolean outwards = key.coverage.mayHaveCrossed(false, /* byRecoveries= */ true, from, to);
    return check.needsMatch
        ? check.relation.backward() ? inwards : outwards
        : check.unless != null && inwards && outwards;
  }

  /** If such a node runs on and only receives, nothing shows it. One that sends gives a gap. */
  private boolean mayReachNodeDeclaredGone(Trial trial) {
    Coverage seen = key.coverage.seenFrom(key.node(trial.cell));
    IntPredicate counts = seen.countingSince(trial.clock);
    return key.graph().roster.all().stream()
        .filter(node -> node.status() == NodeState.Status.GONE && node.since() < trial.clock)
        .anyMatch(node -> seen.wasUnheardAt(node.id(), node.since()) && counts.test(node.id()));
  }

  private ChainBuilder newChain(Trial trial) {
    return new ChainBuilder(key.graph(), trial.clock, Objects.requireNonNull(flow));
  }

  private ChainBuilder causesOf(int cell, Trial trial) {
    ChainBuilder causes = newChain(trial);
    causes.addCauses(row.id(cell));
    return causes;
  }

  /** The time after which a report can gain no match. */
  long growsUntil(Trial trial, Ruling ruling) {
    long until = ruling.settledAt + Timing.REPORT_GROWS;
    if (mayYetGainUndecided(trial, until)) {
      return key.moment.frontier() + Timing.RETRY;
    }
    BusyKeyIndex busyIndex = key.busyIndex(trial.check);
    IntArrayList nearest =
        busyIndex == null
            ? IntArrayList.of()
            : nearestInIndex(busyIndex, trial, ruling, growsFully(busyIndex, ruling));
    return nearest.size() < MATCHES_SHOWN
        ? until
        : Math.min(
            until, ruling.settledAt + Math.abs(row.clock(nearest.topInt()) - ruling.settledAt));
  }

  /** A match that turned up in time may be confirmed only afterwards. */
  private boolean mayYetGainUndecided(Trial trial, long until) {
    for (int use = 0; key.hasUndecided && use < row.useCount; use++) {
      long clock = row.clock(row.cellOf(use));
      if (key.isOf(use, trial.check.target)
          && clock <= until
          && clock + Timing.OUTCOME_AWAITED > key.moment.frontier()
          && key.undecided(row.cellOf(use), trial.check.target) == Doubt.UNDECIDED) {
        return true;
      }
    }
    return false;
  }

  /** The events that match the clause's pattern in any order, until a report stops growing. */
  static IntArrayList matching(Key key, Trial trial, long settledAt) {
    Row row = key.row;
    IntArrayList cells = new IntArrayList();
    for (int use = 0; use < row.useCount; use++) {
      int cell = row.cellOf(use);
      if (key.isOf(use, trial.check.target)
          && row.id(cell) != trial.record
          && row.clock(cell) - Timing.REPORT_GROWS <= settledAt
          && key.matches(trial.check, use, trial.bindings) == Answer.YES) {
        cells.add(cell);
      }
    }
    return cells;
  }
}
