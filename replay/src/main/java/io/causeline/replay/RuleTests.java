package io.causeline.replay;

import io.causeline.engine.host.EngineConfig;
import io.causeline.replay.Expectation.Verdict;
import io.causeline.replay.syntax.TestsParser.ExpectationContext;
import io.causeline.replay.syntax.TestsParser.TestContext;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.rules.Literals;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Runs each test of a file through an engine of its own, and compares the verdicts. */
public final class RuleTests {
  private static final long START_MICROS =
      ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse("2000-01-01T00:00:00Z"));
  private static final long SLICE_BYTES = 64 << 20;

  /**
   * How one test went.
   *
   * @param failures empty if it passed
   * @param reports every report that its rules gave, expected or not
   */
  public record Result(String name, int line, List<String> failures, List<Report> reports) {}

  private RuleTests() {}

  /** Runs the tests in {@code text}; {@code fileName} is only for messages. */
  public static List<Result> run(RuleSet rules, String fileName, String text) throws RuleException {
    TestFile file = new TestFile(fileName, text);
    List<Result> results = new ArrayList<>();
    for (TestContext test : file.tests()) {
      results.add(run(rules, file, test));
    }
    return results;
  }

  private static Result run(RuleSet allRules, TestFile file, TestContext test)
      throws RuleException {
    List<Expectation> expected = new ArrayList<>();
    for (ExpectationContext line : test.expectation()) {
      expected.add(Expectation.of(line, file, allRules));
    }
    // A trace written for one rule would break others by leaving their events out.
    Set<String> unnamed = new HashSet<>(allRules.rules().stream().map(Rule::name).toList());
    expected.forEach(expectation -> unnamed.remove(expectation.rule()));
    RuleSet rules = allRules.without(unnamed);

    List<Report> reports = new ArrayList<>();
    var config = new EngineConfig(SLICE_BYTES);
    // A wait is taken in one step, so the slices that follow its first would be linked for nothing.
    config.slicesAhead = 1;
    LoneEngine engine =
        new LoneEngine(rules, List.of(TracePlayer.NODE_NAME), START_MICROS, config, reports::add);
    ScriptedRun run =
        new ScriptedRun(
            rules.capturePlan(LoneEngine.PLAN_VERSION), file.ownClasses(), 1, START_MICROS, engine);
    new TracePlayer(file, run).play(test.statement());
    Outcome outcome = engine.finish();

    List<String> failures = new ArrayList<>();
    compareReports(expected, reports, failures);
    outcome.counts().keySet().forEach(rule -> compareCounts(rule, expected, outcome, failures));
    String name = Literals.text(test.STRING().getText());
    return new Result(name, test.getStart().getLine(), failures, reports);
  }

  private static void compareReports(
      List<Expectation> expected, List<Report> reports, List<String> failures) {
    for (Expectation expectation : expected) {
      long found = reports.stream().filter(expectation::covers).count();
      if (expectation.verdict() == Verdict.VIOLATED && found != expectation.times()) {
        failures.add(
            "expected %s: %d time(s), found %d"
                .formatted(expectation.describe(), expectation.times(), found));
      }
    }
    for (Report report : reports) {
      if (expected.stream().noneMatch(expectation -> expectation.covers(report))) {
        failures.add(
            "unexpected: %s clause %d violated: %s"
                .formatted(report.rule(), report.clause(), report.summary()));
      }
    }
  }

  /** Each verdict that is expected must occur, and none but held may occur unexpected. */
  private static void compareCounts(
      String rule, List<Expectation> expected, Outcome outcome, List<String> failures) {
    RuleCounts counts = outcome.counts().getOrDefault(rule, RuleCounts.NONE);
    Set<Verdict> wanted =
        expected.stream()
            .filter(expectation -> expectation.rule().equals(rule))
            .map(Expectation::verdict)
            .collect(Collectors.toSet());
    for (Verdict verdict : Verdict.values()) {
      boolean occurred = verdict.in(counts) > 0;
      if (!occurred && wanted.contains(verdict) && verdict != Verdict.VIOLATED) {
        failures.add("expected %s %s, found %s".formatted(rule, verdict.word(), tally(counts)));
      } else if (occurred && !wanted.contains(verdict)) {
        if (verdict == Verdict.UNCHECKED) {
          outcome.gaps().stream()
              .filter(gap -> gap.rules().contains(rule))
              .forEach(gap -> failures.add("gap: " + gap.reason()));
        }
        if (verdict != Verdict.HELD && verdict != Verdict.VIOLATED) {
          failures.add("unexpected: %s %s".formatted(rule, verdict.word()));
        }
      }
    }
    if (!wanted.contains(Verdict.UNCHECKED)) {
      counts.errors().forEach(error -> failures.add(rule + ": " + error));
    }
  }

  private static String tally(RuleCounts counts) {
    return counts.triggers() == 0
        ? "no trigger"
        : Arrays.stream(Verdict.values())
            .filter(verdict -> verdict.in(counts) > 0)
            .map(verdict -> verdict.in(counts) + " " + verdict.word())
            .collect(Collectors.joining(", "));
  }
}
