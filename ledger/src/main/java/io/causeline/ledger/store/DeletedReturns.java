package io.causeline.ledger.store;

import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.ChainShape;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.layout.Layout.StoredGroup;
import io.causeline.ledger.layout.PackedReport;
import io.causeline.ledger.layout.WaitingReports;
import io.causeline.report.Report;

/**
 * Follows the reports that were deleted before it was known whether they are a resolved bug's
 * return, so that the group still says so. Only their shapes are kept, which hold no values.
 */
final class DeletedReturns {
  record Shape(StoredGroup group, long settledAt) {}

  private final ReportTriage triage;
  private final long now;
  private final Database.Writing writing;

  DeletedReturns(ReportTriage triage, long now, Database.Writing writing) {
    this.triage = triage;
    this.now = now;
    this.writing = writing;
  }

  void add(PackedReport report, StoredGroup group) {
    writing.put(Layout.deletedReturn(report.id()), shapeOf(report, group.madeIn()));
    WaitingReports.add(report.id(), now, writing);
  }

  /** Takes a further statement of any deleted report. */
  void grow(PackedReport stated) {
    String key = Layout.deletedReturn(stated.id());
    Shape known = writing.get(key, Shape.class);
    if (known != null) {
      Shape next = shapeOf(stated, known.group.madeIn());
      if (ChainShape.mayGrow(known.group, next.group)) {
        writing.put(key, new Shape(next.group, known.settledAt));
      }
    }
  }

  /** Takes the id of any deleted report whose wait is over. */
  void endWait(String id) {
    Shape shape = writing.get(Layout.deletedReturn(id), Shape.class);
    if (shape != null && triage.isWhole(shape.settledAt)) {
      triage.countIfAReturn(shape.group, shape.settledAt);
      writing.delete(Layout.deletedReturn(id));
    } else if (shape != null) {
      WaitingReports.add(id, now, writing);
    }
  }

  private static Shape shapeOf(PackedReport packed, int madeIn) {
    Report report = packed.unpack();
    StoredGroup group = StoredGroup.emptyLike(report).madeIn(madeIn).wordedAs(report);
    return new Shape(
        group.ofClause(packed.clauseFingerprint(), packed.settledAt()), packed.settledAt());
  }
}
