package io.causeline.recorder.shipper.spool;

import io.causeline.recorder.ring.Segment;
import org.jspecify.annotations.Nullable;

/** A segment as its sender has it, with what that saves for whoever finds it after a kill. */
public final class SavedSegment extends Segment {
  private final SavedNode saved;

  public SavedSegment(Segment segment, SavedNode saved) {
    super(segment.memory, segment.ringRecords);
    this.saved = saved;
  }

  /** Null in the application, and where nothing outlives the sender. */
  public static @Nullable SavedNode nodeOf(Segment segment) {
    return segment instanceof SavedSegment with ? with.saved : null;
  }
}
