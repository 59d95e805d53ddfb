package io.causeline.cli.lab;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.causeline.report.Gap;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.simulator.Copy;
import io.causeline.simulator.Tape;
import io.causeline.simulator.TapeCopier;
import io.causeline.truth.NodeLog;
import io.causeline.truth.Truth;
import io.causeline.verifier.Claims;
import io.causeline.verifier.Outcome;
import io.causeline.verifier.Verifier;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Holds what the monitors say of each copy of a recorded run to that run's ground truth. */
final class CopiesVerifier {
  /**
   * @param gaps of the whole cluster, also those that touch no copy's time
   * @param strayReports those that no copy's outcome accounts for
   */
  record Result(
      long reports,
      long strayReports,
      long gaps,
      Map<String, Long> gapsByReason,
      List<Outcome> copies) {
    boolean passed() {
      return strayReports == 0 && copies.stream().allMatch(Outcome::passed);
    }
  }

  private final Verifier verifier;
  private final RuleSet rules;
  private final List<Copy> copies;
  private final List<String> names;

  CopiesVerifier(Tape recorded, int count) throws IOException, RuleException {
    Truth truth = Truth.open(recorded.folder());
    verifier = new Verifier(truth, Verifier.DEFAULT_TOLERANCE);
    rules = RuleCompiler.compile("rules", recorded.rules());
    copies = TapeCopier.copies(recorded, count);
    names = truth.nodes().stream().map(NodeLog::name).toList();
  }

  /** When the last copy ends, in the tape's time. */
  long endMicros() {
    return verifier.endMicros() + copies.stream().mapToLong(Copy::shiftMicros).max().orElseThrow();
  }

  Result check(Claims all) {
    List<Outcome> outcomes =
        copies.stream()
            .map(copy -> verifier.check(rules, new CopyClaims(copy, copies.size(), names).of(all)))
            .toList();
    long judged =
        outcomes.stream().mapToLong(it -> it.reported() + it.doubtful() + it.falseReports()).sum();
    Map<String, Long> byReason = all.gaps().stream().collect(groupingBy(Gap::reason, counting()));
    int reports = all.reports().size();
    return new Result(
        reports, Math.max(0, reports - judged), all.gaps().size(), byReason, outcomes);
  }
}
