package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Stamps;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change of the framework's state that others learn of with no message. They come after it, and
 * it is not their cause. Neither side sends anything, so a handler may still stash its message.
 */
public final class ObservableChange {
  public static final ObservableChange UNKNOWN = new ObservableChange(Completion.UNKNOWN, true);

  private volatile @Nullable Completion past;

  /** False until the handler that did it has sent or ended. Till then its past is unknown. */
  private volatile boolean settled;

  private ObservableChange(@Nullable Completion past, boolean settled) {
    this.past = past;
    this.settled = settled;
  }

  /** The act whose send has this stamp. */
  public static ObservableChange at(long record, long tick) {
    return new ObservableChange(add(record, tick, null), true);
  }

  /** An act that has been done, by whom is unknown. */
  public static ObservableChange unknownNow() {
    return new ObservableChange(Completion.unknownNow(), true);
  }

  /** What the running code is about to do. */
  public static ObservableChange now() {
    Frame frame = Frames.current().top();
    if (frame.mode == Frame.Mode.LOST) {
      return unknownNow();
    }
    ObservableChange act = new ObservableChange(Completion.UNKNOWN, false);
    // The message in hand has led to it, even if that is then stashed.
    Completion message = add(frame.record, frame.tick, null);
    if (!frame.activation.postpone(
        () -> act.settle(frame, frame.activation.isInStep() ? null : message))) {
      act.settle(frame, null);
    }
    return act;
  }

  private void settle(Frame frame, @Nullable Completion stashed) {
    // Only the stamps are kept, so that no reply stays alive or is received by a reader.
    Completion stamps = stashed;
    for (Completion send = frame.pastSoFar(); send != null; send = send.also) {
      stamps = add(send.record, send.tick, stamps);
    }
    past = stashed == null || stamps == null ? stamps : Folds.fold(stamps, null);
    settled = true;
  }

  /** Puts what the running code does from now on after these. */
  public static void follow(List<ObservableChange> acts) {
    if (acts.isEmpty()) {
      return;
    }
    Frame frame = Frames.current().top();
    Runnable waits = () -> acts.forEach(act -> act.precede(frame));
    if (!frame.activation.postpone(waits)) {
      waits.run();
    }
  }

  /** The sends that it comes after, if any. */
  public @Nullable Completion past() {
    return past;
  }

  private void precede(Frame frame) {
    Completion sends = past;
    if (sends != null) {
      Waits.follow(frame, sends);
    }
  }

  /** The same past, with one send for all acts that are settled. */
  public static List<ObservableChange> fold(List<ObservableChange> acts) {
    List<ObservableChange> left = new ArrayList<>();
    Completion sends = null;
    for (ObservableChange act : acts) {
      if (act.settled) {
        sends = Completion.both(act.past, sends);
      } else {
        left.add(act);
      }
    }
    if (sends != null) {
      left.add(new ObservableChange(Folds.fold(sends, null), true));
    }
    return left;
  }

  private static @Nullable Completion add(long record, long tick, @Nullable Completion rest) {
    return Stamps.hasNoPast(record, tick)
        ? rest
        : new Completion(Stamps.dated(record, tick), tick, 0, null, "", rest);
  }
}
