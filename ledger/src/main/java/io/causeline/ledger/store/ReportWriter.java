package io.causeline.ledger.store;

import io.causeline.ledger.Audience;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.View;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.DeployCounts;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.layout.Layout.StoredGroup;
import io.causeline.ledger.layout.Layout.StoredReport;
import io.causeline.ledger.layout.PackedReport;
import io.causeline.ledger.layout.SubstituteGaps;
import io.causeline.ledger.layout.WaitingReports;
import io.causeline.ledger.migration.OldEntries;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.report.Triage;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Merges one entry's reports into the database. A repeat changes nothing. */
final class ReportWriter {
  private final StoredRules rules;
  private final Head head;
  private final Database.Writing writing;
  private final GapWriter gaps;
  private final DeletedReports deleted;
  private final ReportTriage triage;
  private final DeletedReturns returns;
  private final FurtherKeys furtherKeys;

  ReportWriter(RuleBook rules, Head head, Database.Writing writing, GapWriter gaps) {
    this.rules = rules.current();
    this.head = head;
    this.writing = writing;
    this.gaps = gaps;
    furtherKeys = new FurtherKeys("", head, writing);
    deleted = new DeletedReports(head, writing);
    triage = new ReportTriage(rules.current(), head, writing);
    returns = new DeletedReturns(triage, head.time, writing);
  }

  /** It also ends as many waits as it may have begun, so that their queue keeps up with a flood. */
  void addAll(List<PackedReport> reports) {
    reports.forEach(this::add);
    if (OldEntries.limitsEndsOfWaits(head.entryFormat)) {
      endWaits(reports.size());
    }
  }

  /** One that is new here keeps its time and its triage, since its marks may not have come back. */
  void takeBack(StoredReport given) {
    add(given.asPacked(), given);
  }

  void add(PackedReport report) {
    add(report, null);
  }

  private void add(PackedReport report, @Nullable StoredReport before) {
    StoredReport old = writing.get(Layout.report(report.id()), StoredReport.class);
    if (old == null && deleted.has(report)) {
      returns.grow(report);
    } else if (old == null && deleted.mayHave(report)) {
      gaps.add(SubstituteGaps.forPossiblyDeleted(report.unpack()));
    } else if (old == null) {
      addNew(report, before);
    } else if (old.packed() == null || !Arrays.equals(old.packed().deflated(), report.deflated())) {
      furtherKeys.add(old.asPacked(), report);
      Report known = old.whole();
      Report stated = report.unpack();
      // What was found again after a recovery may rest on one node's spool alone.
      boolean takesItsPlace =
          before != null
              && before.acknowledgedMicros() < old.acknowledgedMicros()
              && (stated.complete() || !known.complete());
      Report grown =
          takesItsPlace
              ? stated.acknowledged(known.acknowledgedAt()).grownWhileStored(known)
              : known.grownWhileStored(stated);
      if (!grown.equals(known)) {
        // A match that turns up late shows which bug this is.
        PackedReport packed =
            grown.acknowledged(null).equals(stated) ? report : PackedReport.of(grown);
        Triage next = old.triage();
        boolean moves = !packed.group().equals(old.group());
        if (moves || takesItsPlace) {
          Layout.indexKeys(old).forEach(writing::delete);
        }
        if (moves) {
          StoredGroup left = groupOf(old);
          leaveGroup(old);
          next = triage.onMoving(old, left, joinGroup(packed), packed);
        }
        replace(old, packed, next);
      }
    }
  }

  private void addNew(PackedReport report, @Nullable StoredReport before) {
    boolean wasSuspect =
        OldEntries.keepsAlertsThroughEdits(head.entryFormat)
            && writing.has(Layout.gapsOf(report.id()));
    StoredGroup group = joinGroup(report);
    Triage first =
        before != null && before.triage() != Triage.WAITING
            ? triage.onReturning(before.triage(), group, report)
            : wasSuspect ? triage.onProving(group, report) : triage.onJoining(group, report);
    head.reports++;
    CountWriter.addReport(report, Triage.isQuiet(first), head);
    store(report, before == null ? head.time : before.acknowledgedMicros(), first);
    if (wasSuspect && Triage.isQuiet(first)) {
      gaps.confirmQuietly(report);
    } else {
      gaps.dropSuspect(report.id());
    }
  }

  /** Decides on the reports that have waited for a match that would make them another bug. */
  void endWaits(int most) {
    for (String id : WaitingReports.takeDue(head.time, most, writing)) {
      StoredReport old = writing.get(Layout.report(id), StoredReport.class);
      if (old == null) {
        returns.endWait(id);
      } else {
        Triage next = triage.afterWaiting(groupOf(old), old);
        if (next != old.triage()) {
          replace(old, old.asPacked(), next);
        }
      }
    }
  }

  /** Moves a report to the end of the changes. */
  private void replace(StoredReport old, PackedReport report, @Nullable Triage next) {
    writing.delete(Layout.REPORT_CHANGES + Layout.sortable(old.sequence()));
    head.reportBytes -= old.diskBytes();
    if (Triage.isQuiet(old.triage()) && !Triage.isQuiet(next)) {
      CountWriter.addReport(report, /* quiet= */ false, head);
    }
    store(report, old.acknowledgedMicros(), next);
    DeployCounts.count(old, -1, writing);
  }

  /** Gives the number that existed. */
  long delete(List<String> ids, Function<String, Audience> byCursor) {
    long existed = ids.stream().filter(id -> delete(id, byCursor)).count();
    deleted.save();
    return existed;
  }

  private boolean delete(String id, Function<String, Audience> byCursor) {
    StoredReport old = writing.get(Layout.report(id), StoredReport.class);
    if (old == null) {
      return false;
    }
    if (OldEntries.keepsMarksToTheirBugs(head.entryFormat)
        && triage.mayProveAReturn(groupOf(old), old)) {
      returns.add(old.asPacked(), groupOf(old));
    }
    writing.delete(Layout.report(id));
    furtherKeys.delete(id);
    DeployCounts.count(old, -1, writing);
    writing.delete(Layout.REPORT_CHANGES + Layout.sortable(old.sequence()));
    Layout.indexKeys(old).forEach(writing::delete);
    leaveGroup(old);
    String rule = old.asPacked().rule();
    // One that is waiting might yet have alerted.
    Triage its = old.triage() == Triage.WAITING ? null : old.triage();
    head.deleted(
        List.of(rule),
        old.settledMicros(),
        /* isLoss= */ false,
        old.sequence(),
        new View.Missed(1, 0),
        cursor ->
            byCursor
                .apply(cursor)
                .wantsReport(rule, Times.instant(old.settledMicros()), its, rules));
    deleted.add(old.asPacked());
    head.reports--;
    head.reportBytes -= old.diskBytes();
    return true;
  }

  private StoredGroup joinGroup(PackedReport report) {
    String key = Layout.GROUPS + report.group();
    StoredGroup group = writing.get(key, StoredGroup.class);
    if (group == null) {
      group =
          StoredGroup.emptyLike(report.unpack())
              .madeIn(OldEntries.formatOfNewGroups(head.entryFormat));
    }
    StoredGroup joined = group.plus(1);
    StoredGroup own = joined.ofClause(report.clauseFingerprint(), report.settledAt());
    writing.put(key, own.fingerprintAt() >= joined.fingerprintAt() ? own : joined);
    return own;
  }

  private StoredGroup groupOf(StoredReport report) {
    return Objects.requireNonNull(writing.get(Layout.GROUPS + report.group(), StoredGroup.class))
        .ofClause(report.asPacked().clauseFingerprint(), report.settledMicros());
  }

  private void leaveGroup(StoredReport old) {
    String key = Layout.GROUPS + old.group();
    StoredGroup group = Objects.requireNonNull(writing.get(key, StoredGroup.class));
    if (group.count() == 1) {
      writing.delete(key);
    } else {
      writing.put(key, group.plus(-1));
    }
  }

  private void store(PackedReport report, long acknowledgedAt, @Nullable Triage its) {
    StoredReport stored =
        new StoredReport(
            ++head.sequence,
            report.group(),
            null,
            report,
            acknowledgedAt,
            its,
            head.wallClocksAheadMs);
    writing.put(Layout.report(report.id()), stored);
    writing.put(Layout.REPORT_CHANGES + Layout.sortable(stored.sequence()), report.id());
    Layout.index(report, writing);
    DeployCounts.count(stored, 1, writing);
    head.reportBytes += stored.diskBytes();
  }
}
