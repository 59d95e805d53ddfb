package io.causeline.agent.trace.streams;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.MessageClasses.Kind;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.core.Activation;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Outcomes;
import io.causeline.agent.trace.core.Waits;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.jit.DontInline;
import io.causeline.wire.Stamp;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a stream or a test probe passes between threads without a message. The taker comes after the
 * giver, as the receiver of a message does.
 */
public final class HandOvers {
  private HandOvers() {}

  /** An element and its stamp, while it lies in a queue that takes any object. */
  static final class Stamped extends OwnCarrier {
    final Object element;

    Stamped(Object element) {
      this.element = element;
      give(this);
    }
  }

  /** Stamps something that another thread will take up. Only the first with a past counts. */
  public static void give(Carrier thing) {
    if (!Frames.isThreadIdle()) {
      giveFromFrame(thing);
    }
  }

  /** The same for a stream's signal to itself, which its own step needs no stamp for. */
  @DontInline
  public static void giveUnlessInStep(Object signal) {
    if (Frames.current().top().activation() == null && signal instanceof Carrier thing) {
      giveFromFrame(thing);
    }
  }

  @DontInline
  private static void giveFromFrame(Carrier thing) {
    Frame frame = Frames.current().top();
    if (frame.hasPast() && Stamps.isBlank(thing)) {
      frame.handOver(thing);
      VarHandle.releaseFence();
    }
  }

  /** Puts the running code after whoever gave this, if anybody has. */
  public static void take(Carrier thing) {
    take(thing, false);
  }

  /** Makes a future that was born complete come after whoever gave this, if anybody has. */
  public static void explain(Object future, Carrier thing) {
    VarHandle.acquireFence();
    if (thing.causelinePayload() != null && (Boolean) Reflect.call(future, "isCompleted")) {
      Completion given =
          new Completion(thing.causelineRecord(), thing.causelineTick(), 0, null, "", null);
      if (given.hasPast()) {
        Outcomes.noted(future).causelineSwap(null, given);
      }
    }
  }

  /** The element with its stamp. Null is left for the queue to refuse. */
  public static @Nullable Object wrap(@Nullable Object element) {
    return element == null ? null : new Stamped(element);
  }

  /** What was wrapped, for a taker that a message has put after the giver already. */
  public static Object contentOf(Object taken) {
    return taken instanceof Stamped stamped ? stamped.element : taken;
  }

  /** Undoes {@link #wrap}. It cannot fail, or the wrapper would reach the application. */
  public static @Nullable Object unwrap(@Nullable Object taken) {
    if (!(taken instanceof Stamped stamped)) {
      return taken;
    }
    try {
      take(stamped);
      if (StreamStage.running() != null) {
        StreamActor.takeGiven(stamped);
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
    return stamped.element;
  }

  /** A message that was relayed to a probe is received here, with or without a past. */
  static void take(Carrier thing, boolean causes) {
    VarHandle.acquireFence();
    if (thing.causelinePayload() != null) {
      takeGiven(thing, causes);
    }
  }

  @DontInline
  private static void takeGiven(Carrier thing, boolean causes) {
    Frame frame = Frames.current().top();
    Object message = causes ? Objects.requireNonNull(thing.causelinePayload()) : BuiltIn.ELEMENT;
    long record = thing.causelineRecord();
    long tick = thing.causelineTick();
    // Mostly the giver has woken the taker, whose step then follows it already.
    boolean woken =
        frame.mode == Frame.Mode.ACTOR
            && frame.record == record
            && Stamp.isRecord(record)
            && !causes;
    if (frame.isRecorded()
        && !woken
        && (!Stamps.hasNoPast(record, tick) || MessageClasses.kindOf(message) == Kind.APPLICATION)
        && (message != BuiltIn.ELEMENT || Waits.isNews(frame, record, tick, causes))) {
      Waits.receive(frame, message, record, tick, Activation.FRAMEWORK_THREAD, causes);
    }
  }
}
