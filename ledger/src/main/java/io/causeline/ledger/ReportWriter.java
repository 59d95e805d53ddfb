package io.causeline.ledger;

import io.causeline.ledger.Layout.StoredGroup;
import io.causeline.ledger.Layout.StoredReport;
import io.causeline.report.Report;
import io.causeline.report.Times;
import java.util.List;
import java.util.Objects;

/** Merges one entry's reports into the database. A repeat changes nothing. */
final class ReportWriter {
  private final Head head;
  private final Database.Writing writing;
  private final GapWriter gaps;

  ReportWriter(Head head, Database.Writing writing, GapWriter gaps) {
    this.head = head;
    this.writing = writing;
    this.gaps = gaps;
  }

  void add(Report report) {
    StoredReport old = writing.get(Layout.report(report.id()), StoredReport.class);
    if (old == null) {
      List<String> shape = ChainShape.of(report);
      String group = ChainShape.groupId(report, shape);
      StoredGroup known = writing.get(Layout.GROUPS + group, StoredGroup.class);
      long count = known == null ? 1 : known.count() + 1;
      writing.put(
          Layout.GROUPS + group, new StoredGroup(report.rule(), report.clause(), shape, count));
      head.reports++;
      store(group, report.acknowledged(Times.instant(head.time)));
      gaps.dropSuspect(report.id());
      return;
    }
    Report grown = old.report().grownBy(report);
    if (!grown.equals(old.report())) {
      writing.delete(Layout.REPORT_CHANGES + Layout.sortable(old.sequence()));
      store(old.group(), grown);
    }
  }

  boolean delete(String id) {
    StoredReport old = writing.get(Layout.report(id), StoredReport.class);
    if (old == null) {
      return false;
    }
    writing.delete(Layout.report(id));
    writing.delete(Layout.REPORT_CHANGES + Layout.sortable(old.sequence()));
    Layout.indexKeys(old).forEach(writing::delete);
    String key = Layout.GROUPS + old.group();
    StoredGroup group = Objects.requireNonNull(writing.get(key, StoredGroup.class));
    if (group.count() == 1) {
      writing.delete(key);
    } else {
      writing.put(
          key, new StoredGroup(group.rule(), group.clause(), group.shape(), group.count() - 1));
    }
    head.reports--;
    return true;
  }

  private void store(String group, Report report) {
    StoredReport stored = new StoredReport(++head.sequence, group, report);
    writing.put(Layout.report(report.id()), stored);
    writing.put(Layout.REPORT_CHANGES + Layout.sortable(stored.sequence()), report.id());
    Layout.indexKeys(stored).forEach(writing::mark);
  }
}
