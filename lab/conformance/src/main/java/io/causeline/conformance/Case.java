package io.causeline.conformance;

import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.Json;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.report.Times;
import io.causeline.rules.Pattern;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.truth.EventIds;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthEvent;
import io.causeline.verifier.Claims;
import io.causeline.verifier.Outcome;
import io.causeline.verifier.Sighting;
import io.causeline.verifier.Verdict;
import io.causeline.verifier.Verifier;
import io.causeline.wire.Values;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One random rule file, run and set of faults. All of it follows from the seed. */
record Case(long seed, Set<Twist> twists, long tickMicros, int events, List<String> rules) {

  /** Excuses no known limit, so that a find can show one. */
  static final boolean STRICT = Boolean.getBoolean("conformance.strict");

  private static final Duration SHRINKING_MAX = Duration.ofSeconds(25);
  private static final Set<Twist> HASHED = Set.of(Twist.HASHED_IDS, Twist.HASHED_KEYS);

  /** {@code outcome} is null if the engine threw or hung. No faults means that the case passed. */
  record Result(@Nullable Outcome outcome, List<String> faults, Claims claims) {
    static Result broken(String fault) {
      return new Result(null, List.of(fault), new Claims(List.of(), List.of(), List.of(), false));
    }
  }

  static Set<Twist> twistsOf(long seed) {
    return drawTwists(seed, new Dice(seed, "case"));
  }

  private static Set<Twist> drawTwists(long seed, Dice dice) {
    Set<Twist> twists = Twist.drawOfFaults(seed, dice);
    twists.addAll(Twist.drawOfApplication(seed));
    Twist.addSituation(seed, twists);
    Twist.addUntidyLives(seed, twists);
    Twist.addSlowSteps(seed, twists);
    Twist.addTasksAndErrors(seed, twists);
    Twist.addActorsFoundGone(seed, twists);
    Twist.addCrossings(seed, twists);
    Twist.addUnequalClocks(seed, twists);
    Twist.addKilledContainer(seed, twists);
    Twist.addCollections(seed, twists);
    Twist.addBacklog(seed, twists);
    Twist.addLateNodes(seed, twists);
    Twist.addLongMailboxes(seed, twists);
    Twist.addScopes(seed, twists);
    Twist.addTimedSequences(seed, twists);
    Twist.addEarlyStamps(seed, twists);
    if (new Dice(seed, "crowd").percent(40)) {
      twists.add(Twist.CROWDED);
    }
    return twists;
  }

  static Case of(long seed) {
    var dice = new Dice(seed, "case");
    Set<Twist> twists = drawTwists(seed, dice);
    // A slow run goes on well after its silent node has come back.
    boolean silence = twists.contains(Twist.SILENT_NODE) || twists.contains(Twist.RUNS_ON);
    int slowest = silence ? 100_000 : 1_000;
    long tickMicros = dice.pick(1_000, slowest, 10_000, 40_000);
    // So each piece has a few steps of an entity, and a mailbox takes several pieces.
    tickMicros = twists.contains(Twist.ONE_FEEDER) ? dice.pick(1_000, 3_000, 6_000) : tickMicros;
    List<String> rules = RandomRules.draw(seed, twists, tickMicros);
    int events = twists.contains(Twist.HOT_KEY) ? 1_000 : dice.pick(40, 100, 200, 300);
    return new Case(seed, twists, tickMicros, events, rules);
  }

  Case without(Twist twist) {
    Set<Twist> fewer = EnumSet.noneOf(Twist.class);
    twists.stream().filter(each -> each != twist).forEach(fewer::add);
    return new Case(seed, fewer, tickMicros, events, rules);
  }

  Truth truth() {
    return RandomRun.of(seed, twists, tickMicros, events);
  }

  Result run() {
    return run(true, monitors -> {});
  }

  /** {@code finished} is shown the monitors once they have run. */
  Result run(boolean judgesQuickly, Consumer<Monitors> finished) {
    return run(judgesQuickly, finished, monitors -> {});
  }

  Result run(boolean judgesQuickly, Consumer<Monitors> finished, Consumer<Monitors> afterTurn) {
    RuleSet ruleSet;
    Edits edits;
    try {
      ruleSet = RandomRules.compile(rules, twists);
      edits = Edits.areIn(twists) ? new Edits(seed, rules, twists) : null;
    } catch (RuleException e) {
      throw new IllegalStateException("Seed " + seed + " has bad rules", e);
    }
    Truth truth = truth();
    var dice = new Dice(seed, "faults");
    var recording =
        new Recording(
            truth,
            edits == null ? ruleSet.capturePlan(Agents.PLAN_VERSION) : edits.planOfAll,
            twists.contains(Twist.FORGOTTEN_ENDS));
    Crossings.addTo(recording, twists, seed, tickMicros);
    Recoveries.addTo(recording, twists, seed);
    SlowSteps.addTo(recording, twists, seed);
    var agents = new Agents(recording, twists, dice, tickMicros, seed, edits);
    var monitors =
        new Monitors(
            ruleSet, agents, truth.nodes().size(), twists, dice, tickMicros, judgesQuickly);
    monitors.afterTurn = afterTurn;
    Claims claims;
    try {
      claims = twists.contains(Twist.ODD_VALUES) ? readBack(monitors.run()) : monitors.run();
    } catch (RuntimeException | AssertionError crash) {
      List<StackTraceElement> top = Stream.of(crash.getStackTrace()).limit(4).toList();
      return Result.broken("crash: " + crash + " at " + top);
    }
    finished.accept(monitors);
    if (meetsHashedId()) {
      claims =
          new Claims(
              claims.reports(), claims.gaps(), claims.sightings(), true, claims.installedAt());
    }
    Duration tolerance = Duration.of(2L * agents.clockError, ChronoUnit.MICROS);
    List<Verdict> verdicts = Collections.synchronizedList(new ArrayList<>());
    var verifier =
        new Verifier(truth, tolerance)
            .confirming(recording.confirmations)
            .linking(recording.linked)
            .serving(agents.services.byName);
    Outcome outcome =
        verifier.check(
            ruleSet, edits == null ? claims : edits.ofLast(claims), Disguise.key(), verdicts::add);
    List<String> faults = faultsOf(outcome, agents.leaps);
    if (edits != null && twists.contains(Twist.EDITED_RULES)) {
      RuleSet first = edits.editions.get(0).rules();
      faults.addAll(
          faultsOf(
              verifier.check(first, edits.ofFirst(claims), Disguise.key(), null), agents.leaps));
    }
    faults.addAll(monitors.ledger.faults);
    claims.reports().forEach(report -> faults.addAll(Reasons.lackedBy(report)));
    List<RuleSet> editions =
        edits == null
            ? List.of(ruleSet)
            : edits.editions.stream().map(Edits.Edition::rules).toList();
    claims.reports().stream()
        .filter(report -> editions.stream().noneMatch(edition -> isOf(edition, report)))
        .forEach(report -> faults.add("false report: no edition has the clause of " + report.id()));
    if (Twist.HARMLESS.containsAll(twists)) {
      faults.addAll(miscounts(ruleSet, outcome, monitors.ledger));
    }
    if (Twist.areHarmlessButForStuckSteps(twists)) {
      monitors.ledger.suspectsLeft().stream()
          .filter(
              suspect -> verdicts.stream().noneMatch(it -> isOpenMatchOf(suspect, it, tolerance)))
          .forEach(suspect -> faults.add("still a suspect: " + suspect.id()));
    }
    List<Gap> gaps = claims.gaps();
    List<Verdict> own =
        verdicts.stream()
            .filter(
                it ->
                    STRICT
                        || !twists.contains(Twist.UNRELATED_DEATH)
                        || !monitors.givenUp.onlyLiesBetween(it, gaps, 2L * agents.clockError))
            .toList();
    new Owed(twists, ruleSet, truth, agents, claims).firstUnpaid(own).ifPresent(faults::add);
    LostMachine.firstUnpaid(twists, ruleSet, monitors, recording, verdicts).ifPresent(faults::add);
    var hiddenKeys = agents.services.hiddenKeys(truth);
    claims.gaps().stream()
        .filter(gap -> !hiddenKeys.explain(gap))
        .filter(
            gap ->
                isNeedless(gap, ruleSet)
                    || agents.container.isNeedless(gap, ruleSet, twists)
                    || (!changesRules() && agents.services.isOnlyOfOthers(gap)))
        .limit(1)
        .forEach(gap -> faults.add("needless gap: " + gap.withSuspects(List.of())));
    return new Result(outcome, faults, claims);
  }

  /** A match that is open when the run ends may yet be broken, so its suspect must stay. */
  private static boolean isOpenMatchOf(Report suspect, Verdict verdict, Duration tolerance) {
    var trigger =
        suspect.events().stream()
            .filter(it -> it.id().equals(suspect.trigger()))
            .findAny()
            .orElseThrow();
    Duration apart = Duration.between(trigger.time(), Times.instant(verdict.micros())).abs();
    return verdict instanceof Verdict.Unchecked match
        && match.isStillOpen()
        && match.rule().equals(suspect.rule())
        && match.clause() == suspect.clause()
        && Disguise.areShownAs(match.bindings(), suspect.bindings())
        && match.node().equals(trigger.node())
        && apart.compareTo(tolerance) <= 0;
  }

  /** The verifier takes a clause that it does not know for an edited one, and so passes it. */
  private static boolean isOf(RuleSet edition, Report report) {
    return edition.rules().stream()
        .filter(rule -> rule.text().equals(report.ruleText()))
        .flatMap(rule -> rule.clauses().stream())
        .anyMatch(
            clause ->
                clause.number() == report.clause() && clause.text().equals(report.clauseText()));
  }

  private static List<String> faultsOf(Outcome outcome, Leaps leaps) {
    List<String> faults = new ArrayList<>(outcome.details());
    if (outcome.lateSpans().stream().allMatch(leaps::excuses)) {
      faults.removeIf(fault -> fault.startsWith("late: "));
    }
    return faults;
  }

  /** A sequence's last event may count once, however many sets of values it is a trigger for. */
  private static List<String> miscounts(RuleSet ruleSet, Outcome outcome, Ledger ledger) {
    List<String> faults = new ArrayList<>();
    for (int i = 0; i < ruleSet.rules().size(); i++) {
      Rule rule = ruleSet.rules().get(i);
      long real = outcome.rules().get(i).triggers();
      RuleCounts counts = ledger.counts.of(rule.name());
      long counted = counts.triggers();
      // A sequence whose order a search could not find counts, though it may be no trigger.
      long possible = real + (rule.when().size() == 1 ? 0 : counts.unchecked());
      // A collection has at most four elements.
      long least = elementsShareKey(rule) ? (real + 3) / 4 : real;
      if (counted > possible || (counted < least && rule.when().size() == 1)) {
        faults.add("miscounted: %s has %d triggers, not %d".formatted(rule.name(), real, counted));
      }
    }
    return faults;
  }

  /** A collection's elements count once for each key that they have. */
  private static boolean elementsShareKey(Rule rule) {
    return rule.trigger().alternatives().stream().anyMatch(Pattern::readsElements)
        && rule.clauses().stream().anyMatch(it -> it.indexKey().size() < rule.whenVariableCount());
  }

  private boolean isNeedless(Gap gap, RuleSet ruleSet) {
    Set<Twist> harmful = EnumSet.complementOf(EnumSet.copyOf(Twist.HARMLESS));
    harmful.retainAll(twists);
    if (harmful.equals(Set.of(Twist.ONE_KEY_UNREADABLE))) {
      List<Map<String, Object>> keys = gap.keys();
      Object spoilt = Values.normalize(Disguise.spoiltKey(twists));
      return (keys == null
              || !keys.stream()
                  .allMatch(key -> Objects.equals(Values.normalize(key.get("x")), spoilt)))
          && ruleSet.rules().stream()
              .anyMatch(rule -> gap.rules().contains(rule.name()) && isKeyedThroughout(rule));
    }
    // The contract lets a search run over its budget, as one through hours of archives can.
    if (twists.contains(Twist.OLD_EVENTS) && gap.cause() == Cause.OVER_BUDGET) {
      return false;
    }
    return harmful.isEmpty() || (HASHED.containsAll(harmful) && !meetsHashedId());
  }

  /** A rule that has ended gets every loss of its time, since its services are not kept. */
  private boolean changesRules() {
    return Edits.areIn(twists) || twists.contains(Twist.REMOVED_RULES);
  }

  /** A pattern that expects a plain id cannot tell whether an actor with a hashed one matches. */
  private boolean meetsHashedId() {
    return !Collections.disjoint(twists, HASHED)
        && rules.stream().anyMatch(rule -> rule.contains("any(") || rule.contains("Named"));
  }

  private static boolean isKeyedThroughout(Rule rule) {
    int key = rule.variables().indexOf("x");
    return rule.patterns().stream()
        .allMatch(pattern -> pattern.bound().contains(key) && pattern.text().contains("k: x"));
  }

  /** The claims as a client would read them. */
  private static Claims readBack(Claims claims) {
    return new Claims(
        readBack(claims.reports(), Report[].class),
        readBack(claims.gaps(), Gap[].class),
        readBack(claims.sightings(), Sighting[].class),
        claims.recordsLost(),
        claims.installedAt());
  }

  private static <T> List<T> readBack(List<T> items, Class<T[]> type) {
    try {
      return List.of(Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(items), type));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The smallest case found, with fewer twists, rules, clauses or events, that fails likewise. */
  Case shrunk() {
    String kind = kindOfFault();
    Case smallest = this;
    long giveUp = System.nanoTime() + SHRINKING_MAX.toNanos();
    for (Case smaller = this; smaller != null; ) {
      smallest = smaller;
      smaller =
          smallest
              .simpler()
              .takeWhile(c -> System.nanoTime() - giveUp < 0)
              .filter(c -> c.kindOfFault().equals(kind))
              .findFirst()
              .orElse(null);
    }
    return smallest;
  }

  /** Such as "missed"; empty if the case passes. */
  String kindOfFault() {
    return run().faults.stream().findFirst().map(fault -> fault.split(":")[0]).orElse("");
  }

  private Stream<Case> simpler() {
    List<Case> cases = new ArrayList<>();
    for (Twist twist : twists) {
      // Without these, a node is rightly taken to be tied to every other, and in one cluster.
      // Without collections, the rules would name a field that no message has.
      if (twist != Twist.TIES && twist != Twist.CLUSTERS && twist != Twist.COLLECTIONS) {
        cases.add(without(twist));
      }
    }
    for (String rule : rules) {
      if (rules.size() > 1) {
        cases.add(new Case(seed, twists, tickMicros, events, List.of(rule)));
      } else if (rule.split("  must ").length > 2) {
        rule.lines()
            .filter(line -> line.startsWith("  must "))
            .map(clause -> List.of(rule.replace(clause + "\n", "")))
            .forEach(less -> cases.add(new Case(seed, twists, tickMicros, events, less)));
      }
    }
    for (int fewer = 8; fewer < events; fewer += 1 + fewer / 16) {
      cases.add(new Case(seed, twists, tickMicros, fewer, rules));
    }
    return cases.stream().filter(simpler -> RandomRules.compiles(simpler.rules, simpler.twists));
  }

  String summary() {
    return "seed %d, %d events, twists %s%n%s"
        .formatted(seed, events, twists, String.join("", rules));
  }

  /** The run, one event a line. */
  String trace() {
    var text = new StringBuilder();
    truth().forEachInCausalOrder(event -> text.append(line(event)));
    return text.toString();
  }

  private static String line(TruthEvent event) {
    TruthEvent.Incarnation actor = event.actor();
    return "%10.3f s  %-7s %-6s %-8s %-11s %s%s%n"
        .formatted(
            (event.micros() - RandomRun.START_MICROS) / 1e6,
            name(event.id()),
            actor == null ? "" : actor.kind().name() + "/" + actor.id(),
            event.continuation()
                ? "strand" + event.lane()
                : actor == null ? "" : "step " + event.step(),
            event.kind(),
            event.message() == null ? "" : event.message().simpleName() + event.values(),
            event.cause() == EventIds.NONE ? "" : " from " + name(event.cause()));
  }

  private static String name(long event) {
    return "n" + (EventIds.node(event) + 1) + "." + EventIds.index(event);
  }
}
