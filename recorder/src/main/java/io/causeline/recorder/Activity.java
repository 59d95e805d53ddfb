package io.causeline.recorder;

import org.jspecify.annotations.Nullable;

/** A step, aside or continuation that a thread is in the middle of. Reused by its context. */
public final class Activity {
  /** Null while the thread has entered nothing. */
  public @Nullable ActorState actor;

  public boolean onStrand;

  /** Whether the strand is a thread's own, whose sends are roots. */
  boolean ofThread;

  /** The record that began the activity, which causes what it sends. */
  public long head;

  /** The activity's latest record, which plain sends name. */
  public long latest;

  /** How many plain sends name {@link #latest}. */
  int sends;

  public long clock;

  /** While a record is written whose cause is old and on another node, that one's clock; or 0. */
  long dateOfCause;

  /** For the next record only: the clock of the stamp that it receives, if that is all it does. */
  long sentAt = ActorState.HEARD_NOW;

  /** The registration that the records and the clock belong to. */
  int generation;

  /** Why an aside began, while its record is not written yet, and its stamp. */
  @Nullable BuiltIn deferred;

  long deferredId;
  long deferredBits;

  /** A thread's last record before it was renamed. No later send may share it. */
  long underOldName;
}
