package io.causeline.ledger.store;

import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.DeployCounts;
import io.causeline.ledger.layout.PackedReport;
import io.causeline.ledger.layout.WaitingReports;
import io.causeline.ledger.migration.OldEntries;
import io.causeline.report.Findings;
import io.causeline.report.OpenSince;
import java.util.ArrayList;
import java.util.List;

/** Merges one write's findings into the database and the head. */
final class FindingsWriter {
  private FindingsWriter() {}

  static void add(Findings findings, RuleBook rules, Head head, Database.Writing writing) {
    GapWriter gaps = new GapWriter(head, writing);
    ReportWriter reports = new ReportWriter(rules, head, writing, gaps);
    reports.endWaits(
        OldEntries.limitsEndsOfWaits(head.entryFormat)
            ? WaitingReports.ENDED_AT_ONCE
            : Integer.MAX_VALUE);
    findings.reports().stream().map(PackedReport::of).forEach(reports::add);
    findings.gaps().forEach(gaps::add);
    findings.cleared().forEach(gaps::clear);
    findings.held().forEach(trigger -> DeployCounts.noteHeld(trigger, writing));
    CountWriter.add(findings, rules, head, writing);
    OpenSince open =
        OldEntries.reopensMatches(head.entryFormat)
            ? head.openSince.after(findings, head.checkedThrough::get)
            : head.openSince.withLaterTimesOf(findings.openSince());
    head.openSince = open.retaining(rule -> rules.find(rule).isPresent());
    List<Long> through = new ArrayList<>(head.checkedThrough);
    findings
        .checkedThrough()
        .forEach((part, time) -> through.set(part, Math.max(through.get(part), time)));
    if (!through.equals(head.checkedThrough)) {
      head.checkedThrough = List.copyOf(through);
    }
  }
}
