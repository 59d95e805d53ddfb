package io.causeline.conformance;

import io.causeline.engine.host.Timing;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.rules.Clause;
import io.causeline.rules.RuleException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Gives a case two rules that say the same, in place of its own. The verifier accepts a gap for
 * anything, so only this shows a form of rule that doubts less, or more, than another.
 */
final class SameVerdicts {
  /** With these, what is left unchecked depends on a rule's partitions, or on what it costs. */
  private static final Set<Twist> UNEQUAL =
      EnumSet.of(
          Twist.SLOW_NETWORK,
          Twist.LOST_MESSAGES,
          Twist.HAND_OVER,
          Twist.CRASHES,
          Twist.FULL_LOG,
          Twist.SMALL_BUDGET,
          Twist.SHORT_SEARCH,
          Twist.EXPIRED_IDS,
          Twist.OLD_EVENTS,
          Twist.HOT_KEY,
          Twist.CROWDED,
          Twist.EDITED_RULES,
          Twist.SWITCHED_RULE,
          Twist.REMOVED_RULES);

  private enum Form {
    /** {@code never A then B}, and {@code when B must not be preceded by A}. */
    SEQUENCE,
    /** {@code A}, and {@code 1 of A or A}. */
    REPEATED,
    /** {@code must} and {@code must not}, of which each holds where the other is broken. */
    OPPOSED,
    /** {@code concurrent with}, from either event. */
    MIRRORED
  }

  /** Over all cases, so that a test can tell that there was something to compare. */
  final AtomicLong violated = new AtomicLong();

  final AtomicLong unchecked = new AtomicLong();

  Case.Result run(Case drawn) {
    var dice = new Dice(drawn.seed(), "same");
    Form form = dice.pick(List.of(Form.values()));
    List<String> differences = new ArrayList<>();
    Case twins = twinsOf(drawn, form, dice);
    Case.Result result =
        twins.run(true, monitors -> compare(form, givesUpEarly(twins), monitors, differences));
    List<String> faults = new ArrayList<>(result.faults());
    differences.forEach(
        it -> faults.add("%s differs: %s%n%s".formatted(form, it, twins.summary())));
    return new Case.Result(result.outcome(), faults, result.claims());
  }

  /** The case without the twists that leave a trigger unchecked though its records are there. */
  static Case lackingOnlyRecords(Case drawn) {
    Case plain = drawn;
    for (Twist twist : UNEQUAL) {
      plain = plain.without(twist);
    }
    return new Case(
        drawn.seed(),
        plain.twists(),
        drawn.tickMicros(),
        Math.min(300, drawn.events()),
        drawn.rules());
  }

  private static Case twinsOf(Case drawn, Form form, Dice dice) {
    Case plain = lackingOnlyRecords(drawn);
    Set<Twist> twists = EnumSet.noneOf(Twist.class);
    twists.addAll(plain.twists());
    for (Twist twist : List.of(Twist.RECOVERIES, Twist.UNMONITORED, Twist.SCOPES)) {
      if (dice.percent(40)) {
        twists.add(twist);
      }
    }
    List<String> rules;
    do {
      rules = draw(form, new RandomRules(dice, twists, drawn.tickMicros()), twists, dice);
    } while (!RandomRules.compiles(rules, twists));
    return new Case(drawn.seed(), twists, drawn.tickMicros(), plain.events(), rules);
  }

  private static List<String> draw(Form form, RandomRules words, Set<Twist> twists, Dice dice) {
    String trigger = words.keyedPattern();
    String event = words.keyedPattern();
    String window = " within " + words.time();
    String when = "when " + trigger + " must ";
    String relation = dice.pick("be preceded by ", "be caused by ", "be followed by ", "cause ");
    String end = (dice.percent(30) ? " unless " + words.keyedPattern() + " between" : "") + window;
    List<String> bodies =
        switch (form) {
          case SEQUENCE ->
              List.of(
                  "never " + event + " then " + trigger + window,
                  when + "not be preceded by " + event + window);
          case REPEATED -> {
            String must = when + (dice.percent(50) ? "not " : "") + relation;
            yield List.of(must + event + end, must + "1 of " + event + " or " + event + end);
          }
          case OPPOSED ->
              List.of(when + relation + event + end, when + "not " + relation + event + end);
          case MIRRORED ->
              List.of(
                  when + "not be concurrent with " + event + window,
                  "when " + event + " must not be concurrent with " + trigger + window);
        };
    String declared =
        twists.contains(Twist.UNMONITORED)
            ? "unmonitored " + dice.pick("calls", "journal", "topic \"paid\"", "calls, journal")
            : "";
    return List.of(
        "rule one { %s%n  %s }%n".formatted(declared, bodies.get(0)),
        "rule other { %s%n  %s }%n".formatted(declared, bodies.get(1)));
  }

  /**
   * A forbidden event that may be hidden needs its gap within the promise. So a long window of
   * {@code must not} is given up while it is open, though its end might have shown that it held.
   */
  private static boolean givesUpEarly(Case twins) {
    try {
      Clause clause =
          RandomRules.compile(twins.rules(), twins.twists()).rules().get(1).clauses().get(0);
      return clause.relation().forward()
          && clause.reachMicros() > Timing.NODE_SILENT
          && !Twist.HARMLESS.containsAll(twins.twists());
    } catch (RuleException compiledBefore) {
      throw new IllegalStateException(compiledBefore);
    }
  }

  private void compare(
      Form form, boolean givesUpEarly, Monitors monitors, List<String> differences) {
    Ledger ledger = monitors.ledger;
    RuleCounts one = ledger.counts.of("one");
    RuleCounts other = ledger.counts.of("other");
    violated.addAndGet(other.violated());
    unchecked.addAndGet(other.unchecked());
    if (form == Form.OPPOSED) {
      // A trigger that may be no event is unchecked only where it would be a violation.
      expect("held", one.held(), other.violated(), differences);
      long owed = givesUpEarly ? Math.min(one.violated(), other.held()) : one.violated();
      expect("violated", owed, other.held(), differences);
      return;
    }
    Function<Report, String> subject =
        form == Form.MIRRORED
            ? it -> new TreeSet<>(List.of(it.trigger(), it.matches().get(0))).toString()
            : it -> it.trigger() + " " + it.bindings();
    expect(
        "reports",
        reported(ledger, "one", subject),
        reported(ledger, "other", subject),
        differences);
    if (form != Form.MIRRORED) {
      expect("unchecked", one.unchecked(), other.unchecked(), differences);
    }
  }

  private static Set<String> reported(
      Ledger ledger, String rule, Function<Report, String> subject) {
    return ledger.reports.values().stream()
        .filter(report -> report.rule().equals(rule))
        .map(subject)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static void expect(String what, Object one, Object other, List<String> differences) {
    if (!one.equals(other)) {
      differences.add("%s, %s against %s".formatted(what, one, other));
    }
  }
}
