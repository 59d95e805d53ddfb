package io.causeline.ledger.store;

import io.causeline.ledger.Codec;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredFindings.Written;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.layout.Layout.SuspectChange;
import io.causeline.ledger.layout.PackedReport;
import io.causeline.ledger.layout.SuspectReader;
import io.causeline.report.Times;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives each suspect a place among the changes. One that is cleared moves to the end, and stays
 * there until its gap is deleted. One that becomes a report leaves, since the report has its id. If
 * that report is quiet, a confirmation takes its place for the webhooks.
 */
final class SuspectFeed {
  private final Head head;
  private final Database.Writing writing;

  SuspectFeed(Head head, Database.Writing writing) {
    this.head = head;
    this.writing = writing;
  }

  static Written read(Database.Reading reading, SuspectReader suspects, String id) {
    var change = Objects.requireNonNull(reading.get(Layout.suspectChange(id), SuspectChange.class));
    return change.cleared() != null
        ? new Written(Written.Kind.CLEARED, Codec.text(change.cleared()))
        : new Written(Written.Kind.SUSPECT, suspects.json(id));
  }

  static Written readConfirmation(Database.Reading reading, String id) {
    var change = Objects.requireNonNull(reading.get(Layout.suspectChange(id), SuspectChange.class));
    var confirmed = new StoredFindings.Confirmed(Objects.requireNonNull(change.cleared()));
    return new Written(Written.Kind.CONFIRMED, Codec.text(confirmed));
  }

  void add(String id) {
    append(Layout.SUSPECT_CHANGES, id, null);
  }

  void clear(PackedReport suspect, String gap) {
    end(Layout.SUSPECT_CHANGES, suspect, gap);
  }

  void confirm(PackedReport report, String gap) {
    end(Layout.CONFIRMATIONS, report, gap);
  }

  private void end(String changes, PackedReport suspect, String gap) {
    append(
        changes,
        suspect.id(),
        new StoredFindings.Cleared(
            suspect.id(), suspect.rule(), suspect.group(), Times.instant(suspect.settledAt())));
    writing.mark(Layout.clearedIn(gap) + suspect.id());
  }

  void remove(String id) {
    SuspectChange old = writing.get(Layout.suspectChange(id), SuspectChange.class);
    if (old != null) {
      writing.delete(Layout.suspectChange(id));
      writing.delete(Layout.SUSPECT_CHANGES + Layout.sortable(old.sequence()));
      writing.delete(Layout.CONFIRMATIONS + Layout.sortable(old.sequence()));
    }
  }

  void removeClearedIn(String gap) {
    for (String id : writing.keysUnder(Layout.clearedIn(gap))) {
      writing.delete(Layout.clearedIn(gap) + id);
      remove(id);
    }
  }

  private void append(String changes, String id, StoredFindings.@Nullable Cleared cleared) {
    writing.put(Layout.suspectChange(id), new SuspectChange(++head.sequence, cleared));
    writing.put(changes + Layout.sortable(head.sequence), id);
  }
}
