package io.causeline.ledger.store;

import io.causeline.ledger.Codec;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.layout.Layout.LatestIncident;
import io.causeline.ledger.layout.Layout.StoredIncident;
import io.causeline.report.Gap;

/** Joins gaps into incidents, and counts each incident as one gap. */
final class IncidentWriter {
  /** A fault that lasts gives new gaps more often than this. */
  private static final long GOES_ON_WITHIN = 15_000_000;

  private final Head head;
  private final Database.Writing writing;

  IncidentWriter(Head head, Database.Writing writing) {
    this.head = head;
    this.writing = writing;
  }

  /**
   * Takes a gap that is new. Each monitor states its own part of a fault such as overload, so only
   * here can those that name no incident be joined, by their reason.
   */
  Gap add(Gap stated) {
    String reason = Codec.digest(Codec.write(stated.reason()));
    Gap gap = stated;
    if (gap.incident() == null
        && gap.to() != null
        && (gap.keys() != null || gap.keyRanges() != null)) {
      LatestIncident latest = writing.get(Layout.latestIncident(reason), LatestIncident.class);
      if (latest != null && head.time - latest.at() <= GOES_ON_WITHIN) {
        gap = gap.partOf(latest.id());
      }
      writing.put(Layout.latestIncident(reason), new LatestIncident(gap.incidentOrId(), head.time));
    }
    String key = Layout.incident(gap.incidentOrId());
    StoredIncident known = writing.get(key, StoredIncident.class);
    head.gaps += known == null ? 1 : 0;
    writing.put(
        key,
        known == null
            ? new StoredIncident(1, reason)
            : new StoredIncident(known.parts() + 1, known.reason()));
    return gap;
  }

  /** Takes each statement of a gap. One that was last stored before format 8 counts by itself. */
  void noteWhetherOpen(Gap gap) {
    String parts = Layout.openPartsOf(gap.incidentOrId());
    boolean isOpen = gap.to() == null;
    if (isOpen == writing.has(parts + gap.id())) {
      return;
    }
    if (writing.keysUnder(parts).stream()
        .anyMatch(id -> !id.equals(gap.id()) && writing.has(parts + id))) {
      head.furtherOpenParts += isOpen ? 1 : -1;
    }
    if (isOpen) {
      writing.mark(parts + gap.id());
    } else {
      writing.delete(parts + gap.id());
    }
  }

  /** A gap of format 1 has no stored incident. */
  void remove(Gap gap) {
    String key = Layout.incident(gap.incidentOrId());
    StoredIncident known = writing.get(key, StoredIncident.class);
    if (known != null && known.parts() > 1) {
      writing.put(key, new StoredIncident(known.parts() - 1, known.reason()));
      return;
    }
    head.gaps--;
    if (known != null) {
      writing.delete(key);
      String byReason = Layout.latestIncident(known.reason());
      LatestIncident latest = writing.get(byReason, LatestIncident.class);
      if (latest != null && latest.id().equals(gap.incidentOrId())) {
        writing.delete(byReason);
      }
    }
  }
}
