package io.causeline.engine.protocol;

import io.causeline.engine.plan.RecordType;
import io.causeline.wire.Stamp;

/** Which links between records a question follows, in either direction. */
public enum Walk {
  /** Happened-before. */
  ORDER,
  /** Causes, and the records of one step or strand. */
  CAUSES,
  /** One actor's, or one strand's, own order. */
  OWN,
  /** The same, where the records only illustrate a report. */
  OWN_FOR_SHOW,
  /** From an undecided record to its outcome, which no other walk reaches. */
  OUTCOME,
  /** From a strand's record straight to that strand's first record in the same slice. */
  TO_FIRST_IN_SLICE,
  /** None. The subjects are {@link ThreadKeys}, which release 0.5.0 did not archive. */
  BY_THREAD;

  /** Whether the link from a record's cause is followed. */
  public boolean followsCause(int causeIndex) {
    return this == CAUSES || this == OUTCOME || (this == ORDER && causeIndex != Stamp.OWN);
  }

  /** Whether the link from a record's previous one is followed. */
  public boolean followsPrevious(int causeIndex, boolean onStrand, RecordType type) {
    return this != CAUSES || causeIndex == Stamp.OWN || onStrand || type.readsResult();
  }
}
