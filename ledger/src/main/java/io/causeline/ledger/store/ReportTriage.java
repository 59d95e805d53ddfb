package io.causeline.ledger.store;

import io.causeline.ledger.StoredRules;
import io.causeline.ledger.store.Layout.StoredGroup;
import io.causeline.ledger.store.Layout.StoredReport;
import io.causeline.report.Triage;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides, for the reports of one command, which alert nobody and which are a bug's return. */
final class ReportTriage {
  private final StoredRules rules;
  private final long now;
  private final Database.Writing writing;
  private final Map<String, GroupMarks> marksByRule = new HashMap<>();

  ReportTriage(StoredRules rules, long now, Database.Writing writing) {
    this.rules = rules;
    this.now = now;
    this.writing = writing;
  }

  /** For a report that is new. */
  @Nullable Triage onJoining(StoredGroup group, PackedReport report) {
    if (rules.tagsOf(report.rule()).shadow()) {
      return Triage.SHADOW;
    }
    GroupMarks marks = marksOf(report);
    if (marks.all().isEmpty()) {
      return null;
    } else if (!Triage.isQuiet(byOwnMark(report))
        && marks.mayQuieten(group, report.settledAt(), now)) {
      WaitingReports.add(report.id(), now, writing);
      return Triage.WAITING;
    }
    return afterWaiting(report);
  }

  /** For one that a late match has moved to another group, and so shown to be another bug. */
  @Nullable Triage onMoving(StoredReport old, StoredGroup group, PackedReport grown) {
    // If the group has been resolved again since, its count began anew without this report.
    if (old.triage() == Triage.REGRESSED && byOwnMark(old.asPacked()) == Triage.REGRESSED) {
      countReturns(old.asPacked(), -1);
    }
    if (!Triage.isQuiet(old.triage())) {
      // It has paged, so it is still owed to a webhook that is behind, and must not page again.
      Triage next = afterWaiting(grown);
      return Triage.isQuiet(next) ? null : next;
    }
    return old.triage() == Triage.SHADOW ? Triage.SHADOW : onJoining(group, grown);
  }

  @Nullable Triage afterWaiting(PackedReport report) {
    Triage triage = byOwnMark(report);
    if (triage == Triage.REGRESSED) {
      countReturns(report, 1);
    }
    return triage;
  }

  private @Nullable Triage byOwnMark(PackedReport report) {
    return marksOf(report).triage(report.group(), report.settledAt(), now);
  }

  private void countReturns(PackedReport report, int change) {
    GroupMarks next = marksOf(report).plusReturns(report.group(), change);
    marksByRule.put(report.rule(), next);
    writing.put(Layout.MARKS + report.rule(), next);
  }

  private GroupMarks marksOf(PackedReport report) {
    return marksByRule.computeIfAbsent(report.rule(), rule -> GroupMarks.of(rule, writing));
  }
}
