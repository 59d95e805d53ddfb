package io.causeline.ledger.store;

import io.causeline.ledger.Audience;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.layout.Layout.StoredGroup;
import io.causeline.ledger.layout.Layout.StoredReport;
import io.causeline.ledger.layout.PackedReport;
import io.causeline.ledger.layout.WaitingReports;
import io.causeline.ledger.migration.OldEntries;
import io.causeline.report.Times;
import io.causeline.report.Triage;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides, for the reports of one command, which alert nobody and which are a bug's return. */
final class ReportTriage {
  private final StoredRules rules;
  private final Head head;
  private final long now;
  private final Database.Writing writing;
  private final Map<String, GroupMarks> marksByRule = new HashMap<>();

  ReportTriage(StoredRules rules, Head head, Database.Writing writing) {
    this.rules = rules;
    this.head = head;
    now = head.time;
    this.writing = writing;
  }

  /** For a report that is new. Here and below, a group has the clause of that very report. */
  @Nullable Triage onJoining(StoredGroup group, PackedReport report) {
    return rules.tagsOf(report.rule()).shadow() ? Triage.SHADOW : byMarks(group, report);
  }

  /** For one that was a suspect. If that has alerted, the rule was no shadow rule at its time. */
  @Nullable Triage onProving(StoredGroup group, PackedReport report) {
    return Audience.ALL.wantsSuspect(report.rule(), Times.instant(report.settledAt()), rules)
        ? byMarks(group, report)
        : onJoining(group, report);
  }

  /** For one that a recovery had given up. It stays quiet or not, but may show a bug's return. */
  @Nullable Triage onReturning(@Nullable Triage was, StoredGroup group, PackedReport report) {
    if (Triage.isQuiet(was)) {
      return was;
    }
    Triage next = was == null ? whileGrowing(group, report) : forGood(group, report);
    return next == Triage.REGRESSED ? next : was;
  }

  private @Nullable Triage byMarks(StoredGroup group, PackedReport report) {
    GroupMarks marks = marksOf(group);
    if (marks.all().isEmpty()) {
      return null;
    } else if (!Triage.isQuiet(byOwnMark(group, report))
        && marks.mayBecome(
            Triage::isQuiet, marks.described(group, report), report.settledAt(), now)) {
      WaitingReports.add(report.id(), now, writing);
      return Triage.WAITING;
    }
    return whileGrowing(group, report);
  }

  /** For one that a late match has moved to another group, and so shown to be another bug. */
  @Nullable Triage onMoving(
      StoredReport old, StoredGroup left, StoredGroup joined, PackedReport grown) {
    // If the group has been resolved again since, its count began anew without this report.
    if (old.triage() == Triage.REGRESSED && byOwnMark(left, old.asPacked()) == Triage.REGRESSED) {
      countReturns(left, old.asPacked(), -1);
    }
    if (!Triage.isQuiet(old.triage())) {
      // It has paged, so it is still owed to a webhook that is behind, and must not page again.
      Triage next = whileGrowing(joined, grown);
      return Triage.isQuiet(next) ? null : next;
    }
    return old.triage() == Triage.SHADOW ? Triage.SHADOW : onJoining(joined, grown);
  }

  /** For one whose wait is over. */
  @Nullable Triage afterWaiting(StoredGroup group, StoredReport old) {
    PackedReport report = old.asPacked();
    if (old.triage() != Triage.WAITING && (old.triage() != null || !mayBeAReturn(group, report))) {
      return old.triage();
    }
    return isWhole(report.settledAt()) ? forGood(group, report) : whileGrowing(group, report);
  }

  /** Whether all matches that could still join a report have been checked. */
  boolean isWhole(long settledAt) {
    return Collections.min(head.checkedThrough) >= settledAt + WaitingReports.GROWS_MICROS;
  }

  /** Whether a stored report that is not yet called a regression may prove to be one. */
  boolean mayProveAReturn(StoredGroup group, StoredReport stored) {
    GroupMarks marks = marksOf(group);
    if (marks.all().isEmpty()
        || stored.triage() == Triage.REGRESSED
        || stored.triage() == Triage.SHADOW) {
      return false;
    }
    PackedReport report = stored.asPacked();
    return isWhole(report.settledAt())
        ? byOwnMark(group, report) == Triage.REGRESSED
        : marks.mayBecome(
            it -> it == Triage.REGRESSED, marks.described(group, report), report.settledAt(), now);
  }

  /** For a deleted report that has stopped growing. Its group must have a wording. */
  void countIfAReturn(StoredGroup group, long settledAt) {
    if (marksOf(group).triage(group, settledAt, now) == Triage.REGRESSED) {
      countReturns(group, 1);
    }
  }

  /** A report that may only be passing through a resolved group alerts as an ordinary one. */
  private @Nullable Triage whileGrowing(StoredGroup group, PackedReport report) {
    if (mayBeAReturn(group, report)) {
      WaitingReports.add(report.id(), now, writing);
      return null;
    }
    return forGood(group, report);
  }

  /** Whether it is a regression unless a late match moves it. Only one that lacks a match grows. */
  private boolean mayBeAReturn(StoredGroup group, PackedReport report) {
    return OldEntries.provesRegressions(head.entryFormat)
        && byOwnMark(group, report) == Triage.REGRESSED
        && report.unpack().missing() != null;
  }

  private @Nullable Triage forGood(StoredGroup group, PackedReport report) {
    Triage triage = byOwnMark(group, report);
    if (triage == Triage.REGRESSED) {
      countReturns(group, report, 1);
    }
    return triage;
  }

  private @Nullable Triage byOwnMark(StoredGroup group, PackedReport report) {
    GroupMarks marks = marksOf(group);
    return marks.triage(marks.described(group, report), report.settledAt(), now);
  }

  private void countReturns(StoredGroup group, PackedReport report, int change) {
    countReturns(marksOf(group).described(group, report), change);
  }

  private void countReturns(StoredGroup group, int change) {
    GroupMarks next = marksOf(group).plusReturns(group, change);
    marksByRule.put(group.rule(), next);
    writing.put(Layout.MARKS + group.rule(), next);
  }

  private GroupMarks marksOf(StoredGroup group) {
    return marksByRule.computeIfAbsent(
        group.rule(), rule -> GroupMarks.of(rule, rules, head, writing));
  }
}
