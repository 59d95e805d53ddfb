package io.causeline.recorder;

import io.causeline.wire.RecordKind;
import org.jspecify.annotations.Nullable;

/** A step, aside or continuation that a thread is in the middle of. Reused by its context. */
final class Activity {
  /** Null while the thread has entered nothing. */
  @Nullable ActorState actor;

  boolean onStrand;

  /** The record that began the activity, which causes what it sends. */
  long head;

  /** The activity's latest record, which plain sends name. */
  long latest;

  /** How many plain sends name {@link #latest}. */
  int sends;

  long clock;

  /** The registration that the records and the clock belong to. */
  int generation;

  /** The first record, where it is not written yet, with its message and stamp. */
  @Nullable RecordKind deferred;

  @Nullable Object deferredMessage;
  long deferredId;
  long deferredBits;

  void clear() {
    actor = null;
    if (deferred != null) {
      forgetDeferred();
    }
  }

  void forgetDeferred() {
    deferred = null;
    deferredMessage = null;
  }
}
