package io.causeline.ledger;

import io.causeline.ledger.Layout.StoredGap;
import io.causeline.ledger.Layout.StoredGroup;
import io.causeline.ledger.Layout.StoredReport;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import io.causeline.report.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Merges one entry's reports and gaps into the database. A repeat changes nothing. */
final class ArchiveWriter {
  private final Head head;
  private final Database.Writing writing;

  ArchiveWriter(Head head, Database.Writing writing) {
    this.head = head;
    this.writing = writing;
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
      dropSuspect(report.id());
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

  void add(Gap gap) {
    StoredGap old = writing.get(Layout.gap(gap.id()), StoredGap.class);
    Gap bare = gap.withSuspects(List.of());
    Gap merged = old == null ? bare : old.gap().mergedWith(bare);
    boolean changed = old == null || !merged.equals(old.gap());
    for (Report suspect : gap.suspects()) {
      changed |= addSuspect(gap.id(), suspect);
    }
    if (changed) {
      store(old, merged);
    }
  }

  void clear(String suspect) {
    writing.mark(Layout.cleared(suspect));
    dropSuspect(suspect);
  }

  private void store(String group, Report report) {
    StoredReport stored = new StoredReport(++head.sequence, group, report);
    writing.put(Layout.report(report.id()), stored);
    writing.put(Layout.REPORT_CHANGES + Layout.sortable(stored.sequence()), report.id());
    Layout.indexKeys(stored).forEach(writing::mark);
  }

  private void store(@Nullable StoredGap old, Gap gap) {
    if (old == null) {
      head.gaps++;
    } else {
      writing.delete(Layout.GAP_CHANGES + Layout.sortable(old.sequence()));
      head.openGaps -= old.gap().to() == null ? 1 : 0;
    }
    head.openGaps += gap.to() == null ? 1 : 0;
    writing.put(Layout.gap(gap.id()), new StoredGap(++head.sequence, gap));
    writing.put(Layout.GAP_CHANGES + Layout.sortable(head.sequence), gap.id());
  }

  private boolean addSuspect(String gap, Report suspect) {
    List<String> gaps = new ArrayList<>(writing.texts(Layout.gapsOf(suspect.id())));
    if (gaps.contains(gap)
        || writing.has(Layout.cleared(suspect.id()))
        || writing.has(Layout.report(suspect.id()))) {
      return false;
    }
    gaps.add(gap);
    writing.put(Layout.gapsOf(suspect.id()), gaps);
    writing.put(Layout.suspectsOf(gap) + suspect.id(), suspect);
    return true;
  }

  private void dropSuspect(String suspect) {
    for (String gap : writing.texts(Layout.gapsOf(suspect))) {
      writing.delete(Layout.gapsOf(suspect));
      writing.delete(Layout.suspectsOf(gap) + suspect);
      StoredGap stored = Objects.requireNonNull(writing.get(Layout.gap(gap), StoredGap.class));
      store(stored, stored.gap());
    }
  }
}
