package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Noted;
import io.causeline.agent.trace.Stamps;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Futures that a handler makes and completes before anybody waits for them, as a cache does. That
 * is no send yet, so the handler may still stash its message.
 */
public final class OwnFutures {
  private OwnFutures() {}

  /** Whether this note stands for a completion that the running handler has put off. */
  public static boolean isPutOffHere(@Nullable Object note) {
    return note instanceof Completion forNow
        && forNow.record == Stamp.NONE
        && forNow.tick == 0
        && Frames.current().top().activation.isUnsettled()
        && Frames.current().top().turn() == forNow.turn;
  }

  /** A future's note, for another future to keep. So it records a completion that was put off. */
  public static @Nullable Object lastingNote(Object future) {
    Object note = Outcomes.get(future);
    if (!isPutOffHere(note)) {
      return note;
    }
    Frames.current().top().open();
    return Outcomes.get(future);
  }

  /** Whether the frame has made this future, and a record now would make it a step. */
  public static boolean wouldSettle(Frame frame, Noted future) {
    return frame.activation.isUnsettled() && future.causelineMaker() == frame.turn();
  }

  /**
   * Puts the completion's record off until the step is settled, and says whether it did. Until
   * then, anybody else who reads the future comes after the step's message, and after an unknown
   * past.
   */
  public static boolean completeLater(Frame frame, Noted future) {
    // The message in hand has led to the result, even if it is then stashed.
    Completion message =
        Stamps.hasNoPast(frame.record, frame.tick)
            ? null
            : new Completion(frame.record, frame.tick, 0, null, "", null);
    Completion forNow = new Completion(Stamp.NONE, 0, frame.turn(), null, "", message);
    return frame.activation.postpone(
            () ->
                future.causelineSwap(
                    forNow,
                    Completion.both(
                        Completion.send(frame, null),
                        frame.activation.isInStep() ? null : message)))
        && future.causelineSwap(null, forNow);
  }
}
