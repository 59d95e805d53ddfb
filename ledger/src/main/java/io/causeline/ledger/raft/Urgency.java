package io.causeline.ledger.raft;

import io.causeline.report.Findings;

/** How long a write may wait to share an entry. An entry costs about the same whatever it holds. */
public enum Urgency {
  /** Progress and counts alone. They go with the next entry, or within a second. */
  ROUTINE,
  /** Reports and gaps, and the empty findings that move the ledger's time on: the next round. */
  SOON,
  /** Someone waits for it: a command or a read. */
  NOW,
  /** The same, and it overtakes the writes that wait. */
  FIRST;

  public static Urgency of(Findings findings) {
    boolean found = !findings.reports().isEmpty() || !findings.gaps().isEmpty();
    boolean empty =
        findings.checkedThrough().isEmpty()
            && findings.counts().isEmpty()
            && findings.totals().isEmpty();
    return found || empty ? SOON : ROUTINE;
  }

  Urgency or(Urgency other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
