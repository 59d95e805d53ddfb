package io.causeline.ledger.layout;

import io.causeline.ledger.Codec;
import io.causeline.ledger.StoredRules;
import io.causeline.report.Cause;
import io.causeline.report.Event;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import io.causeline.report.Times;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes the gaps that are stored in place of what the ledger does not store. Each goes in the same
 * write as what it replaces, so {@code checkedThrough} passes nothing unflagged.
 */
public final class SubstituteGaps {
  /** More than the clocks' error. */
  private static final Duration MARGIN = Duration.ofMillis(250);

  private static final long SECONDS_PER_GAP = 10;

  private SubstituteGaps() {}

  /** Covers one report that cannot be stored. Those of one rule and time merge. */
  public static Gap forReport(Report report) {
    return covering(
        report,
        "unstorable-" + report.settledAt().getEpochSecond() / SECONDS_PER_GAP,
        "the ledger could not store a report; the monitors' logs have the cause");
  }

  /** Covers one report that {@code DeletedReports} cannot tell from a deleted one. */
  public static Gap forPossiblyDeleted(Report report) {
    return covering(
        report,
        "possibly-deleted-" + report.settledAt().getEpochSecond() / SECONDS_PER_GAP,
        "violations were found late among so many deleted reports that they may be some of those");
  }

  /** Covers all that a rule may have found, for a write of which nothing is known. */
  public static Gap forUnknownFindings(StoredRules.Installed rule, long now) {
    return gap(
        "unreadable-" + rule.serial(),
        rule.name(),
        Times.instant(rule.installedAt()),
        Times.instant(now),
        "the ledger could not read some findings; the monitors' logs have the cause");
  }

  /** Puts one gap for each rule in place of the reports, and leaves out the gaps' suspects. */
  public static Findings forFullDisks(Findings findings, long fullSince) {
    Map<String, Gap> byRule = new LinkedHashMap<>();
    List<Report> malformed = new ArrayList<>();
    for (Report report : findings.reports()) {
      if (triggerTimes(report).isEmpty()) {
        malformed.add(report);
      } else {
        Gap gap =
            covering(
                report,
                "disks-full-" + fullSince,
                "the monitors' disks are too full to store reports");
        byRule.merge(report.rule(), gap, Gap::mergedWith);
      }
    }
    List<Gap> gaps = new ArrayList<>(byRule.values());
    findings.gaps().forEach(gap -> gaps.add(gap.withSuspects(List.of())));
    return findings.with(malformed, gaps, findings.cleared());
  }

  private static Gap covering(Report report, String incident, String reason) {
    List<Instant> times = triggerTimes(report);
    String id = incident + "-" + Codec.digest(Codec.write(report.rule()));
    return gap(id, report.rule(), times.get(0), times.get(times.size() - 1), reason);
  }

  /** Either event of a concurrent pair may count as the trigger. */
  private static List<Instant> triggerTimes(Report report) {
    return report.events().stream()
        .filter(it -> it.id().equals(report.trigger()) || report.matches().contains(it.id()))
        .map(Event::time)
        .sorted()
        .toList();
  }

  private static Gap gap(String id, String rule, Instant from, Instant to, String reason) {
    return new Gap(
            id,
            List.of(rule),
            from.minus(MARGIN),
            to.plus(MARGIN),
            reason,
            null,
            null,
            null,
            List.of())
        .causedBy(Cause.NOT_STORED);
  }
}
