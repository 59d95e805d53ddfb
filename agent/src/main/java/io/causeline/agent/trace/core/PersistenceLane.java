package io.causeline.agent.trace.core;

import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.MessageClasses.Kind;
import io.causeline.agent.trace.Node;
import io.causeline.recorder.JournalState;
import io.causeline.recorder.jit.DontInline;
import io.causeline.wire.Mark;

/**
 * The {@link Lane} of a typed persistent actor: a command, its write, and the journal's replies.
 * Each static method takes the general path by itself where the lane does not serve.
 */
public abstract class PersistenceLane extends Lane {
  /** Whether nothing has to be noted as this message arrives, which is no step. */
  static boolean isPlainReply(TracedActor actor, Object message) {
    return actor.typed
        && actor.journal != null
        && actor.storeRequests == null
        && !actor.journal.isRecovering()
        && MessageClasses.kindOf(message) == Kind.INTERNAL
        && !LateWrites.areAwaited()
        && !Node.recorder().mayWatchOmitted(message);
  }

  /** As {@link Activation#awaitHandler}. */
  @DontInline
  public static void awaitHandler(boolean awaits) {
    PersistenceLane lane = forHook();
    if (lane.state == (awaits ? STEP : COMMAND) && lane.presumeHandled(!awaits)) {
      lane.state = awaits ? COMMAND : STEP;
      return;
    }
    Activation activation = Frames.current().top().activation();
    if (activation != null) {
      activation.awaitHandler(awaits);
    }
  }

  /** Records that the running actor is about to write this event. */
  @DontInline
  public static void markWriting(JournalState event) {
    PersistenceLane lane = forHook();
    if (!lane.opens() || !lane.markWriting(Node.recorder(), lane.actor(), event)) {
      Frames.current().top().activation.markJournal(Mark.WRITING);
    }
  }

  /** As {@link Activation#beginWrite}. */
  @DontInline
  public static void beginWrite() {
    PersistenceLane lane = forHook();
    if (lane.opens()) {
      lane.actor().placeOfWrite().causelineCarry(lane.stepId(), stepBits(lane.actor()), null);
      return;
    }
    Activation activation = Frames.current().top().activation();
    if (activation != null) {
      activation.beginWrite();
    }
  }

  /** As {@link Activation#returnToWrite}. */
  @DontInline
  public static void returnToWrite() {
    PersistenceLane lane = forHook();
    if (lane.state == REPLY && lane.actor().write != null) {
      lane.state = BACK_AT_WRITE;
      return;
    }
    Activation activation = Frames.current().top().activation();
    if (activation != null) {
      activation.returnToWrite();
    }
  }

  /** If so, the running actor is between steps and owes no record. */
  public static boolean isBackAtWrite() {
    return forHook().state == BACK_AT_WRITE;
  }
}
