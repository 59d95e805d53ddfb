package io.causeline.cli.gate;

import io.causeline.api.Status;
import io.causeline.cli.gate.GateViolations.Culprit;
import io.causeline.cli.gate.GateViolations.Tally;
import io.causeline.cli.terminal.Text;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Judges a run from the cluster's status. Whatever is not known to have held is a failure. */
public final class GateResult {
  private GateResult() {}

  static boolean isCheckedThrough(Status status, Instant time) {
    return status.checkedThrough() != null && !status.checkedThrough().isBefore(time);
  }

  /** All but the violations. */
  public static List<String> failures(
      int exit, GateWait wait, List<Gap> gaps, boolean allowsUntriggered) {
    Status status = wait.status();
    List<String> failures = new ArrayList<>();
    if (exit != 0) {
      failures.add("the command exited with " + exit);
    }
    if (status.nodes().isEmpty()) {
      failures.add("no JVM with an actor system connected");
    }
    long unchecked = status.gaps() - gaps.stream().filter(it -> hidesNothing(it, status)).count();
    if (unchecked > 0) {
      failures.add(Text.count(unchecked, "gap"));
    }
    List<Status.Node> live = status.nodes().stream().filter(GateResult::isLive).toList();
    live.forEach(node -> failures.add("node " + node.name() + " outlived the command"));
    if (live.isEmpty() && !wait.hasCheckedAll()) {
      failures.add("checking had not finished; raise --wait");
    }
    for (Status.Rule rule : status.rules()) {
      long open = rule.counts().open();
      if (rule.counts().triggers() == 0
          && !allowsUntriggered
          && !status.neverRules().contains(rule.name())) {
        failures.add("rule " + rule.name() + " was never triggered");
      } else if (open > 0) {
        failures.add(
            "rule " + rule.name() + " has no verdict yet for " + Text.count(open, "trigger"));
      }
      rule.counts().errors().forEach(error -> failures.add("rule " + rule.name() + ": " + error));
    }
    return failures;
  }

  static String broke(Culprit culprit, Tally tally) {
    String who = culprit.tests().isEmpty() ? "no known test" : testsOf(culprit);
    return who
        + " broke "
        + culprit.rule()
        + (tally.count() == 1 ? "" : " " + tally.count() + " times");
  }

  static String cutShort(Culprit culprit, Tally tally) {
    return "the end of %s cut short %s of %s"
        .formatted(testsOf(culprit), Text.count(tally.count(), "window"), culprit.rule());
  }

  private static String testsOf(Culprit culprit) {
    return Text.safe(
        culprit.tests().stream()
            .map(Object::toString)
            .collect(Collectors.joining(" together with ")));
  }

  /** A later JVM of the run may bring a rule's class. If none does, that rule keeps an open gap. */
  private static boolean hidesNothing(Gap gap, Status status) {
    return gap.cause() == Cause.UNKNOWN_CLASS
        && gap.to() != null
        && status.rules().stream()
            .noneMatch(rule -> gap.rules().contains(rule.name()) && rule.counts().suspected() > 0);
  }

  static boolean isLive(Status.Node node) {
    return node.state().equals("live");
  }
}
