package io.causeline.ledger;

import io.causeline.ledger.Layout.StoredGroup;
import io.causeline.ledger.Layout.StoredReport;
import io.causeline.report.Report;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Merges one entry's reports into the database. A repeat changes nothing. */
final class ReportWriter {
  private final Head head;
  private final Database.Writing writing;
  private final GapWriter gaps;
  private final DeletedReports deleted;

  ReportWriter(Head head, Database.Writing writing, GapWriter gaps) {
    this.head = head;
    this.writing = writing;
    this.gaps = gaps;
    deleted = new DeletedReports(head, writing);
  }

  void add(PackedReport report) {
    StoredReport old = writing.get(Layout.report(report.id()), StoredReport.class);
    if (old == null && deleted.has(report)) {
      return;
    }
    if (old == null && deleted.mayHave(report)) {
      gaps.add(SubstituteGaps.forPossiblyDeleted(report.unpack()));
    } else if (old == null) {
      joinGroup(report);
      head.reports++;
      CountWriter.addReport(report, head);
      store(report.group(), report, head.time);
      gaps.dropSuspect(report.id());
    } else if (old.packed() == null || !Arrays.equals(old.packed().deflated(), report.deflated())) {
      Report known = old.whole();
      Report stated = report.unpack();
      Report grown = known.grownWhileStored(stated);
      if (!grown.equals(known)) {
        writing.delete(Layout.REPORT_CHANGES + Layout.sortable(old.sequence()));
        head.reportBytes -= old.diskBytes();
        // A match that turns up late shows which bug this is.
        PackedReport packed =
            grown.acknowledged(null).equals(stated) ? report : PackedReport.of(grown);
        if (!packed.group().equals(old.group())) {
          Layout.indexKeys(old).forEach(writing::delete);
          leaveGroup(old);
          joinGroup(packed);
        }
        store(packed.group(), packed, old.acknowledgedMicros());
      }
    }
  }

  /** Gives the number that existed. */
  long delete(List<String> ids) {
    long existed = ids.stream().filter(this::delete).count();
    deleted.save();
    return existed;
  }

  private boolean delete(String id) {
    StoredReport old = writing.get(Layout.report(id), StoredReport.class);
    if (old == null) {
      return false;
    }
    writing.delete(Layout.report(id));
    writing.delete(Layout.REPORT_CHANGES + Layout.sortable(old.sequence()));
    Layout.indexKeys(old).forEach(writing::delete);
    leaveGroup(old);
    head.deleted(
        List.of(old.asPacked().rule()), old.settledMicros(), old.sequence(), new View.Missed(1, 0));
    deleted.add(old.asPacked());
    head.reports--;
    head.reportBytes -= old.diskBytes();
    return true;
  }

  private void joinGroup(PackedReport report) {
    String key = Layout.GROUPS + report.group();
    StoredGroup group = writing.get(key, StoredGroup.class);
    writing.put(key, (group == null ? StoredGroup.emptyLike(report.unpack()) : group).plus(1));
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

  private void store(String group, PackedReport report, long acknowledgedAt) {
    StoredReport stored = new StoredReport(++head.sequence, group, null, report, acknowledgedAt);
    writing.put(Layout.report(report.id()), stored);
    writing.put(Layout.REPORT_CHANGES + Layout.sortable(stored.sequence()), report.id());
    Layout.indexKeys(stored).forEach(writing::mark);
    head.reportBytes += stored.diskBytes();
  }
}
