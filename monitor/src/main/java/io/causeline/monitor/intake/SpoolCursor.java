package io.causeline.monitor.intake;

import io.causeline.engine.host.Timing;
import io.causeline.monitor.peer.NodeMarks;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Slices;

/**
 * Follows where an agent is in its spool, to tell whether its pieces of a slice are still to come,
 * must be asked for again, or are lost. Times are cluster time, but for {@code now}.
 */
final class SpoolCursor {
  private static final long NONE = Long.MAX_VALUE;

  private long expected;
  private long reached;
  private long nothingBefore;

  /** The batch that the agent was told to go back to, and has not been seen to. */
  private long askedBatch = NONE;

  /** The earliest slice that it was lately asked to send again. */
  private long askedSlice = NONE;

  private long askedAt;

  /** What to do about a slice. */
  enum Prospect {
    COMING,
    ASK_AGAIN,
    LOST
  }

  SpoolCursor(NodeMarks.Mark start) {
    expected = start.nextBatch();
    reached = start.watermark();
  }

  void received(BatchHeader header) {
    boolean wentBack = header.number() < expected;
    // An agent that starts later than it was asked to has nothing earlier.
    if (wentBack ? header.number() > askedBatch : header.number() > expected) {
      nothingBefore = Math.max(nothingBefore, header.since());
    }
    askedBatch = wentBack ? NONE : askedBatch;
    expected = header.number() + 1;
    reached = header.watermark();
  }

  Prospect prospect(long slice, long now) {
    long end = Slices.lastMicro(slice);
    if (end < nothingBefore) {
      return Prospect.LOST;
    }
    if (now - askedAt > Timing.PROMISE) {
      askedSlice = NONE;
    }
    if (reached < end || (askedBatch != NONE && now - askedAt < Timing.RETRY)) {
      return Prospect.COMING;
    }
    return slice >= askedSlice ? Prospect.LOST : Prospect.ASK_AGAIN;
  }

  void asked(long slice, long batch, long now) {
    askedSlice = slice;
    askedBatch = batch;
    askedAt = now;
  }
}
