package io.causeline.recorder.ring;

import io.causeline.recorder.HeldRecord;
import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.causeline.recorder.ActorState;
import io.causeline.recorder.Context;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.OpenStep;
import io.causeline.wire.Stamp;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.LL_Result;

/**
 * A tentative step leaves the short path while the sender gives up waiting for it. The results are
 * how the sender has taken the step, and how it stands after the last amendment.
 */
public final class HandOverStress {
  private HandOverStress() {}

  /** One step, as the agent's lane makes it. */
  private static final class Step extends OpenStep {
    private final SmallRing ring = new SmallRing();
    private final ActorState actor = SmallRing.actor("dock");
    private final Recorder recorder = ring.recorderFor(actor);
    private final Context context = new Context();
    private final HeldRecord hold = new HeldRecord();
    private boolean handedOver;

    Step() {
      if (!beginStep(recorder, actor, "load", Stamp.record(1, 0), Stamp.tick(1, 1), true)) {
        throw new IllegalStateException("the short path has refused the step");
      }
    }

    @Override
    public boolean isOrdinary(Object message) {
      return true;
    }

    void presume(boolean handled) {
      if (handedOver || !presumeHandled(handled)) {
        leave();
        hold.presumeHandled(actor, handled);
      }
    }

    void settle(boolean handled) {
      if (handedOver || !handled || !confirmStep()) {
        leave();
        recorder.settleStep(context, actor, hold, handled);
      }
    }

    private void leave() {
      if (!handedOver) {
        handedOver = true;
        handOver(context, actor, hold);
      }
    }

    String takeAtOnce() {
      while (ring.reader.published(1, new Yielding()) == 0) {
        ring.reader.endHold(0);
      }
      return takeUntil(1);
    }

    String takeUntil(long count) {
      RingReader reader = ring.reader;
      while (reader.taken() < Math.min(count, reader.claimed())) {
        reader.load(reader.taken() + 1);
        reader.take();
      }
      return reader.has(Hold.TENTATIVE)
          ? "tentative"
          : reader.has(Hold.WITHDRAWN) ? "withdrawn" : "handled";
    }
  }

  @JCStressTest
  @State
  @Outcome(id = "(tentative|handled), handled", expect = ACCEPTABLE, desc = "In time, or amended")
  @Outcome(expect = FORBIDDEN, desc = "The outcome is lost or wrong")
  public static class AHandledCommandIsAStep {
    private final Step step = new Step();

    @Actor
    public void handle() {
      step.presume(false);
      step.presume(true);
      step.settle(true);
    }

    @Actor
    public void ship(LL_Result result) {
      result.r1 = step.takeAtOnce();
    }

    @Arbiter
    public void shipTheRest(LL_Result result) {
      result.r2 = step.takeUntil(Long.MAX_VALUE);
    }
  }

  @JCStressTest
  @State
  @Outcome(
      id = "(tentative|withdrawn), withdrawn",
      expect = ACCEPTABLE,
      desc = "In time, or amended")
  @Outcome(expect = FORBIDDEN, desc = "The outcome is lost or wrong")
  public static class AStashedCommandIsNone {
    private final Step step = new Step();

    @Actor
    public void stash() {
      step.presume(false);
      step.settle(false);
    }

    @Actor
    public void ship(LL_Result result) {
      result.r1 = step.takeAtOnce();
    }

    @Arbiter
    public void shipTheRest(LL_Result result) {
      result.r2 = step.takeUntil(Long.MAX_VALUE);
    }
  }
}
