package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.CallSites;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.actors.TracedActor;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frame.Mode;
import io.causeline.agent.trace.core.Frame.Relays;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Lane;
import io.causeline.recorder.ActorState;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Sites;
import io.causeline.recorder.ThreadNames;
import io.causeline.wire.Stamp;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The send that set up a callback, or the task of a timer or an executor. Continuations that have
 * the same past share one, so a chain of callbacks that sends nothing makes no new ones.
 */
public final class SetUp extends OwnCarrier {
  public final BuiltIn kind;
  public final @Nullable ActorState owner;

  /** See {@link io.causeline.recorder.Context#followsNoRead}. */
  public final boolean followsNoRead;

  /** The thread to name, if the send has no past. */
  public final String thread;

  /** The turn whose own record the send names. */
  public final long turn;

  /** What only a few set-ups have, and none that are shared. */
  public final @Nullable Extras extras;

  /** Whether the send has no record of its own, but names an earlier one. */
  public final boolean plain;

  private @Nullable Completion completion;

  /**
   * What only a few set-ups have.
   *
   * @param relayed the message that a relay was passing on, as a slow router does
   * @param zipped the two futures that are being zipped, and then their function
   * @param completes whether the callback is a promise, which takes the result
   * @param site the line that has asked for what it will send, as that of a {@code pipeTo}
   */
  public record Extras(
      @Nullable OwnCarrier relayed,
      @Nullable Object timerMessage,
      Object @Nullable [] zipped,
      boolean completes,
      int site) {}

  private SetUp(Frame frame, BuiltIn kind, @Nullable Extras extras) {
    this.kind = kind;
    this.extras = extras;
    frame.sendBuiltIn(kind, this);
    record = Stamps.dated(record, tick);
    plain = Stamps.isPlainSend(record, tick);
    turn = frame.continuation.bare ? frame.continuation.setUp().turn : frame.turn();
    owner = frame.owner();
    followsNoRead =
        frame.continuation.bare
            ? frame.continuation.setUp().followsNoRead
            : !hasPast() || (frame.isRecorded() && frame.context.followsNoRead());
    thread = Stamps.hasNoPast(record, tick) ? ThreadNames.current() : "";
  }

  /** For a send that an actor has made in its {@link Lane}. */
  public SetUp(
      BuiltIn kind,
      long record,
      long tick,
      long turn,
      TracedActor owner,
      @Nullable Object timerMessage,
      int site) {
    this.kind = kind;
    this.turn = turn;
    this.owner = owner;
    followsNoRead = true;
    causelineCarry(record, tick, kind);
    extras =
        timerMessage == null && site == Sites.NONE
            ? null
            : new Extras(null, timerMessage, null, false, site);
    plain = Stamps.isPlainSend(record, tick);
    thread = "";
  }

  /** Sets up a callback from whatever the thread is doing. */
  public static SetUp callback() {
    SetUp inLane = Lane.setUp(BuiltIn.CALLBACK);
    return inLane != null ? inLane : of(Frames.current().top(), BuiltIn.CALLBACK, false);
  }

  /** The same for a Scala future. With a promise as its function, it is {@code completeWith}. */
  public static SetUp scalaCallback(Object function) {
    if (!(function instanceof AtomicReference && function instanceof Noted)) {
      return callback();
    }
    Frame frame = Frames.current().top();
    return of(frame, BuiltIn.CALLBACK, frame.isRecorded());
  }

  /** Sets up a timer or a task. Null if its sends would be roots in any case. */
  public static @Nullable SetUp unlessPastless(BuiltIn kind) {
    SetUp inLane = Lane.setUp(kind);
    return inLane != null ? inLane : unlessPastless(Frames.current().top(), kind);
  }

  /** For a task that anybody may have given. */
  public static SetUp unknown() {
    Frame lost = Frames.current().next().push(Mode.LOST, Relays.NOTHING);
    try {
      return Objects.requireNonNull(unlessPastless(lost, BuiltIn.TASK));
    } finally {
      Frame.leave(lost);
    }
  }

  /** For one that anybody may yet give. Its past has no date, since it can still grow. */
  static SetUp unknownUntilItRuns() {
    SetUp made = unknown();
    made.record = Stamp.UNKNOWN;
    return made;
  }

  static @Nullable SetUp unlessPastless(Frame frame, BuiltIn kind) {
    if (!frame.hasPast()) {
      return null;
    }
    frame.continuation.gaveTask = true;
    SetUp made = of(frame, kind, false);
    return made.hasPast() || (made.extras != null && made.extras.relayed() != null) ? made : null;
  }

  /**
   * An earlier set-up whose past is the same as that of a built-in send made now, if there is one.
   * Its stamp can then be handed on, in place of a new send.
   */
  public static @Nullable SetUp unchangedIn(Frame frame) {
    SetUp last = frame.lastSetUp();
    return last != null && last.isCurrentIn(frame) && !frame.hasDoubts() ? last : null;
  }

  private boolean isCurrentIn(Frame frame) {
    if (frame.mode == Mode.STRAND) {
      Continuation run = frame.continuation;
      return (run.bare || (plain && turn == frame.turn() && frame.context.isAt(record)))
          && !run.hasRunLong();
    } else if (frame.mode != Mode.THREAD) {
      return false;
    }
    return frame.isOnOwnStrand()
        ? plain && Node.recorder().isFresh(frame.context, record)
        : thread.equals(ThreadNames.current());
  }

  private static SetUp of(Frame frame, BuiltIn kind, boolean completes) {
    frame.continuation.beforeHandingOn();
    OwnCarrier relayed = frame.mode == Mode.FRAMEWORK ? relayedBy(frame) : null;
    int site = CallSites.ofLater(frame.context.site);
    if (completes
        || site != Sites.NONE
        || relayed != null
        || frame.timerMessage != null
        || frame.zipped != null) {
      return new SetUp(
          frame, kind, new Extras(relayed, frame.timerMessage, frame.zipped, completes, site));
    }
    SetUp last = unchangedIn(frame);
    if (last == null || last.kind != kind) {
      last = new SetUp(frame, kind, null);
      frame.shareSetUp(last);
    }
    return last;
  }

  private static @Nullable OwnCarrier relayedBy(Frame frame) {
    if (frame.relays == Relays.NOTHING || !Stamp.isRecord(frame.record)) {
      return null;
    }
    OwnCarrier relayed = new OwnCarrier();
    relayed.causelineCarry(frame.record, frame.tick, frame.payload);
    return relayed;
  }

  public boolean hasPast() {
    return !Stamps.hasNoPast(record, tick);
  }

  /** Sends that name one record, and have none of their own, have the same past and causes. */
  public boolean isLike(Completion send) {
    return send.record == record
        && plain
        && send.reply == null
        && Stamps.isPlainSend(send.record, send.tick);
  }

  /** The completion by code that has added nothing to this past. */
  public Completion completion() {
    if (completion == null) {
      completion = new Completion(record, tick, turn, null, thread, null);
    }
    return completion;
  }
}
