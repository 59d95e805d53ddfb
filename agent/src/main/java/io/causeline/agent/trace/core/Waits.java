package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Parcel;
import io.causeline.agent.trace.Stamps;
import io.causeline.recorder.Activity;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.wire.Stamp;

/**
 * Reads of a future's result by code that set no callback: {@code join}, {@code Await} and more.
 */
public final class Waits {
  /** What the core must tell or ask the actor of a stream, whose {@code elements} this is. */
  public interface RunsStream {
    /** Who takes this message: the actor, or a part of it that has an order of its own. */
    TracedActor takerOf(Parcel envelope);

    /**
     * Notes that a stage has read a complete future.
     *
     * @param made whether it has made that future in this turn
     */
    void noteRead(Object future, boolean made);
  }

  private Waits() {}

  /** Notes that the running code has made a future, whose completion may then cause its sends. */
  @ForceInline
  public static void made(Object future) {
    Outcomes.noted(future).causelineMadeBy(Lane.currentMaker());
  }

  /** Notes that the running code has read the result of a complete future. */
  public static void read(Object future) {
    Object note = Outcomes.get(future);
    if (note == null
        ? Outcomes.needsNote(future)
        : note != Outcomes.NO_PAST && !isOutside(future, note) && !OwnFutures.isPutOffHere(note)) {
      readNoted(future);
    }
  }

  /** Whether threads with no past made the future and completed it, so that it orders nothing. */
  private static boolean isOutside(Object future, Object note) {
    return note instanceof Completion completion
        && completion.pastless
        && Frames.isThreads(Outcomes.noted(future).causelineMaker());
  }

  @DontInline
  private static void readNoted(Object future) {
    Frame frame = Frames.current().top();
    if (frame.resultFrom() == future || !frame.isRecorded()) {
      return;
    }
    boolean made = isMadeIn(frame, future);
    for (Completion send = Outcomes.of(future); send != null; send = send.also) {
      if (send.awaitsReceiver()
          && frame.continuation.follows(send)
          && frame.continuation.isApplications()) {
        // The reply has led to this callback, which was not given it.
        receive(frame, send.messageForRead(), send.record, send.tick, send.thread, true);
      } else if ((send.hasPast() ? !follows(frame, send) : made && frame.mode != Frame.Mode.THREAD)
          && (isNews(frame, send.record, send.tick, made) || send.awaitsReceiver())) {
        receive(frame, send.messageForRead(), send.record, send.tick, send.thread, made);
      }
    }
    if (frame.mode == Frame.Mode.ACTOR
        && frame.traced != null
        && frame.traced.elements instanceof RunsStream stream) {
      stream.noteRead(future, made);
    }
  }

  /** If no hook has seen the future at all, its unknown completion may be a cause too. */
  public static boolean isMadeIn(Frame frame, Object future) {
    long maker = Outcomes.noted(future).causelineMaker();
    return maker == frame.maker() || (maker == 0 && Outcomes.get(future) == null);
  }

  /** Whether the frame is known to come after all these sends. */
  public static boolean hasTaken(Frame frame, Completion sends) {
    for (Completion send = sends; send != null; send = send.also) {
      if (send.hasPast()
          && !follows(frame, send)
          && !frame.stack.hasTaken(frame.turn(), send.record, keyOf(send.record, send.tick, true))
          && !frame.stack.hasTaken(
              frame.turn(), send.record, keyOf(send.record, send.tick, false))) {
        return false;
      }
    }
    return true;
  }

  /** Puts what the frame does from now on after these sends, which do not cause it. */
  public static void follow(Frame frame, Completion sends) {
    for (Completion send = frame.isRecorded() ? sends : null; send != null; send = send.also) {
      if (send.hasPast() && !follows(frame, send) && isNews(frame, send.record, send.tick, false)) {
        frame.untouchedRequest = false;
        frame.open();
        Descent descent = send.descent;
        boolean addsNothing = descent != null && isAllIn(descent, frame);
        receiveOpenly(frame, BuiltIn.COMPLETION, send.record, send.tick, "", false);
        if (descent != null && addsNothing) {
          descent.noteTwin(frame.context.current().latest);
        }
      }
    }
  }

  /** Whether a send with this descent comes after all that the frame's next record will. */
  private static boolean isAllIn(Descent descent, Frame frame) {
    Activity own = frame.context.current();
    Completion setUp = frame.continuation.onlySetUp();
    return Stamp.isRecord(own.latest)
        && (descent.has(own.latest) || (setUp != null && Descent.covers(descent, setUp)))
        && own.actor instanceof TracedActor actor
        && (own.onStrand || actor.latest == own.latest);
  }

  /** The same for sends that do cause it. */
  public static void join(Frame frame, Completion sends) {
    for (Completion send = frame.isRecorded() ? sends : null; send != null; send = send.also) {
      if (send.hasPast()
          && !follows(frame, send)
          && (!Stamp.isRecord(send.record) || isNews(frame, send.record, send.tick, true))) {
        receive(frame, send.messageForRead(), send.record, send.tick, "", true);
      }
    }
  }

  /** Whether a send is among the causes of what is done now, so that reading it adds nothing. */
  public static boolean follows(Frame frame, Completion send) {
    return send.turn == frame.turn() || frame.continuation.follows(send);
  }

  /** False if this turn is known to have taken the send already, or one that orders as much. */
  public static boolean isNews(Frame frame, long record, long tick, boolean causes) {
    return frame.stack.isNews(frame.turn(), record, keyOf(record, tick, causes));
  }

  private static long keyOf(long record, long tick, boolean causes) {
    return causes ? ~tick : Stamp.isRecord(record) ? 0 : tick;
  }

  /**
   * Puts what the frame does from now on after a send, with no new step.
   *
   * @param thread the thread to name, if the send has no past
   * @param causes whether the send also causes what follows
   */
  public static void receive(
      Frame frame, Object message, long record, long tick, String thread, boolean causes) {
    frame.untouchedRequest = false;
    frame.open();
    receiveOpenly(frame, message, record, tick, thread, causes);
  }

  /** The same in a frame that owes no record. */
  public static void receiveOpenly(
      Frame frame, Object message, long record, long tick, String thread, boolean causes) {
    Recorder recorder = Node.recorder();
    Context context = frame.context;
    frame.continuation.beforeWait();
    boolean root = Stamps.hasNoPast(record, tick);
    if (root) {
      recorder.root(context, thread, message);
    }
    long id = root ? context.stampId() : record;
    long bits = root ? context.stampBits() : tick;
    if (causes && !mixesElements(frame)) {
      frame.hasJoined = true;
      recorder.join(context, message, id, bits);
    } else {
      recorder.waited(context, message, id, bits);
    }
  }

  /** Whether a frame is a stream's, and it is unknown which element its next send is for. */
  public static boolean mixesElements(Frame frame) {
    TracedActor traced = frame.traced;
    return traced != null
        && traced.role == TracedActor.Role.OPAQUE
        && (traced.elements == null || traced.elements.inHand() == null);
  }
}
