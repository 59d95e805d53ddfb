package io.causeline.agent.effects;

import io.causeline.agent.effects.Deeds.Waiter;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Noted;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Folds;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Outcomes;
import io.causeline.agent.trace.core.Waits;
import io.causeline.wire.Stamp;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What one task leaves for another in a library's own object. Whoever reads it is caused by it. */
final class Results {
  private Results() {}

  /** What the running code would pass on now, or null if it has no past. */
  static @Nullable Completion ownPast() {
    Completion own = Frames.isThreadIdle() ? null : Completion.send(Frames.current().top(), null);
    return own == null || own.isPastless() ? null : own;
  }

  static void leaveIn(Holder result) {
    result.causelineHold(Objects.requireNonNullElse(ownPast(), Outcomes.NO_PAST));
  }

  static void takeFrom(Holder result) {
    takeFrom(result, Waiter.FIBER);
  }

  static void takeFrom(Holder result, Waiter waiter) {
    if (result.causelineHeld() instanceof Completion past) {
      take(past, waiter);
    }
  }

  /** For the effect library's own wait. */
  static void take(@Nullable Completion past) {
    take(past, Waiter.FIBER);
  }

  static void take(@Nullable Completion past, Waiter waiter) {
    if (past != null) {
      Frame frame = Frames.current().top();
      Deeds.waitAs(waiter, frame, () -> Waits.join(frame, past));
    }
  }

  /**
   * Notes that the running code has tried to complete a promise which had this result already.
   * Nothing shows whether an effect's answer is heeded, so it is unknown if it follows the winner.
   */
  static void loseTo(Holder result) {
    Frame frame = Frames.current().top();
    long now = Node.recorder().unknownNow();
    Completion won = result.causelineHeld() instanceof Completion past ? past : null;
    for (Completion send = frame.isRecorded() ? won : null; send != null; send = send.also) {
      if (send.hasPast() && !Waits.follows(frame, send)) {
        long unknown =
            Stamp.isRecord(send.record) && Stamp.isDated(now)
                ? Stamp.unknownAsOf(Stamp.datedBy(now), Stamp.clock(send.tick))
                : now;
        Waits.follow(frame, new Completion(unknown, 0, 0, null, "", null));
      }
    }
  }

  /** Adds the running code to those for whom a count waits. */
  static void gather(Noted count) {
    Completion own = ownPast();
    while (own != null) {
      Object earlier = count.causelineOutcome();
      Completion all = Folds.shorten(Completion.both(own, (Completion) earlier), null);
      if (count.causelineSwap(earlier, all)) {
        return;
      }
    }
  }

  static void takeGathered(Noted count) {
    if (count.causelineOutcome() instanceof Completion all) {
      Frames.current().top().doubts().join(all);
      take(all, Waiter.ANYBODY);
    }
  }
}
