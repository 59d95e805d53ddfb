package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Stamps;
import io.causeline.recorder.Context;
import io.causeline.recorder.HeldRecord;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.recorder.ring.Hold;
import io.causeline.wire.LossCause;
import io.causeline.wire.Stamp;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The record with which a frame's start or step begins, while it is not known what it should say.
 * The application's code may hang, and a trial may name any start or receive. So the record is
 * written at once under a {@link Hold}, and decided later. Where the framework itself will stash
 * the message, it is a {@link DeferredRecord}, which then leaves no record.
 */
final class Opening {
  private final Frame frame;
  private final DeferredRecord deferred = new DeferredRecord(this);
  private final HeldRecord hold = new HeldRecord();
  private boolean held;
  private boolean isStepOwed;

  /** The message of a step that is a deferred, with its fields as they were when it began. */
  private @Nullable Object asReceived;

  Opening(Frame frame) {
    this.frame = frame;
  }

  /** Call it before the actor's own code runs. */
  void beginStart(boolean runsNow) {
    if (held) {
      return;
    }
    held = runsNow && Node.recorder().hasRules();
    if (held) {
      long spawn = prepareStart(frame.context);
      Node.recorder().openStart(frame.context, traced(), spawn, traced().tick);
    } else {
      deferred.incur();
    }
  }

  void confirmStart() {
    if (held) {
      held = false;
      traced().started = true;
      if (traced().identity != 0 && Node.recorder().watchesBeginning(traced(), null)) {
        closeStart();
      } else if (traced().identity != 0) {
        // It has done nothing yet, so no rule misses anything if its start has left already.
        Node.recorder().closeStart(frame.context, traced());
      }
    } else {
      deferred.beginPaying();
      writeStart(frame.context);
      deferred.cancel();
    }
  }

  /** Settles which actor the start, and all that the set-up has recorded, belong to. */
  void closeStart() {
    TracedActor traced = traced();
    if (!Node.recorder().closeStart(frame.context, traced) && Journals.mayHavePredecessor(traced)) {
      long started = Stamp.isRecord(traced.record) ? Stamp.clock(traced.tick) : traced.clock;
      Node.recorder()
          .lossSince(
              started,
              LossCause.Kind.NOT_FOLLOWED,
              "a persistent actor acted long before it knew its persistence id");
    }
  }

  /** Whether a step is recorded as tentative. */
  static boolean isHeld(TracedActor traced, Object message) {
    // A record is tentative, or waits for its kind, but not both.
    return !traced.hasUntoldKind()
        && (isAlwaysHeld(traced)
            || (traced.mayStash && Node.recorder().watchesBeginning(traced, message)));
  }

  /**
   * The same whatever the message. Any typed actor may make a stash and fill it at once. One that
   * awaits its journal stashes the message without running its handler.
   */
  @ForceInline
  static boolean isAlwaysHeld(TracedActor traced) {
    return traced.mayStash ? traced.writing == null : traced.typed;
  }

  /** Takes over a step that has its record, and returns the hold that a tentative one needs. */
  HeldRecord adopt(boolean tentative) {
    held = tentative;
    return hold;
  }

  /** Call it before the handler runs. */
  void beginStep() {
    TracedActor traced = traced();
    held = isHeld(traced, payload());
    if (held) {
      prepareStep(frame.context);
      Node.recorder().holdStep(frame.context, traced, payload(), frame.record, frame.tick, hold);
    } else if (traced.mayStash) {
      // A killed container's ring must have every send that a rule names.
      if (Stamps.hasNoPast(frame.record, frame.tick)
          && Node.recorder().watchesFrameworksSend(payload())) {
        writeFrameworksSend(frame.context);
      }
      asReceived = Node.recorder().snapshot(frame.context, traced, payload());
      owesStep(true);
      deferred.incur();
    }
  }

  /** Says how the step stands, in case the JVM exits before its handler ends. */
  void presumeHandled(boolean handled) {
    if (held) {
      hold.presumeHandled(traced(), handled);
    }
  }

  void confirmStep() {
    if (held) {
      settleHeld(true);
    } else {
      deferred.beginPaying();
      writeStep(frame.context);
      deferred.cancel();
      owesStep(false);
    }
  }

  private void owesStep(boolean owes) {
    if (isStepOwed != owes) {
      Node.recorder().countOwedSteps(owes ? 1 : -1);
      isStepOwed = owes;
    }
  }

  /** Takes back the step, whose message was not handled. */
  void withdrawStep() {
    if (held) {
      settleHeld(false);
    }
    forget();
  }

  private void settleHeld(boolean handled) {
    Node.recorder().settleStep(frame.context, traced(), hold, handled);
    held = false;
  }

  void forget() {
    if (held) {
      // Only an error in a hook leaves a step unsettled.
      held = false;
      hold.abandonStep(traced());
    }
    asReceived = null;
    deferred.cancel();
    owesStep(false);
  }

  /** Records what is owed, for a thread that is still in the application's code as the JVM ends. */
  void writeAtExit() {
    if (frame.activation.owesStart()) {
      writeStart(new Context());
    } else if (frame.activation.owesStep()) {
      writeStep(new Context());
    }
  }

  private void prepareStep(Context context) {
    traced().endSetUp();
    if (Stamps.hasNoPast(frame.record, frame.tick)) {
      writeFrameworksSend(context);
    }
  }

  private void writeFrameworksSend(Context context) {
    Object payload = payload();
    Node.recorder().root(context, Activation.FRAMEWORK_THREAD, payload);
    frame.causelineCarry(context.stampId(), context.stampBits(), payload);
  }

  private void writeStep(Context context) {
    prepareStep(context);
    Object message = asReceived == null ? payload() : asReceived;
    asReceived = null;
    Node.recorder().step(context, traced(), message, frame.record, frame.tick);
  }

  /** Returns the spawn's record. */
  private long prepareStart(Context context) {
    TracedActor traced = traced();
    traced.forecast();
    return Spawns.beforeStart(context, traced);
  }

  private void writeStart(Context context) {
    traced().started = true;
    long spawn = prepareStart(context);
    Node.recorder().openStart(context, traced(), spawn, traced().tick);
  }

  private Object payload() {
    return Objects.requireNonNull(frame.payload);
  }

  private TracedActor traced() {
    return Objects.requireNonNull(frame.traced);
  }
}
