package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Noted;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.code.Authors;
import io.causeline.agent.trace.core.Frame.Mode;
import io.causeline.agent.trace.core.Frame.Relays;
import io.causeline.recorder.ActorState;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.base.Sites;
import io.causeline.recorder.base.ThreadNames;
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

  /**
   * The turn that began its request, or 0 unless it surely has one: it is a thread's that has read
   * a crossing, or its continuation's.
   */
  public final long request;

  /**
   * Whether a callback of the application's needs a stamp of its own. A {@code through} passes a
   * thread's strand for the sake of its events, but not its continuations. And a thread follows the
   * callbacks that it has set up, but not those that they have.
   */
  public final boolean standsAlone;

  /** The thread to name, if the send has no past. */
  public final String thread;

  /** The turn whose own record the send names. */
  public final long turn;

  /** What only a few set-ups have, and none that are shared. */
  public final @Nullable Extras extras;

  /** Whether the send has no record of its own, but names an earlier one. */
  public final boolean plain;

  /** Null unless a strand has made it. */
  public final @Nullable Descent descent;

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
      int site) {
    boolean hasOnlySite() {
      return relayed == null && timerMessage == null && zipped == null && !completes;
    }
  }

  /** What a journal or a snapshot store had in hand. */
  private static final class StoresRequest extends OwnCarrier {
    final TracedActor store;

    StoresRequest(TracedActor store) {
      this.store = store;
    }
  }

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
    descent = frame.continuation.descentOf(this);
    if (owner != null || followsNoRead) {
      request = 0;
    } else if (frame.mode == Mode.THREAD) {
      request = frame.maker();
    } else {
      request = frame.mode == Mode.STRAND ? frame.continuation.setUp().request : 0;
    }
    standsAlone =
        frame.continuation.bare
            ? frame.continuation.setUp().standsAlone
            : frame.mode == Mode.THREAD
                || (owner == null && followsNoRead && !frame.continuation.isEventless());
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
    standsAlone = false;
    request = 0;
    descent = null;
    causelineCarry(record, tick, kind);
    extras =
        timerMessage == null && site == Sites.NONE
            ? null
            : new Extras(null, timerMessage, null, false, site);
    plain = Stamps.isPlainSend(record, tick);
    thread = "";
  }

  private SetUp(SetUp earlier, Completion later) {
    kind = earlier.kind;
    owner = earlier.owner;
    followsNoRead = earlier.followsNoRead;
    extras = earlier.extras;
    causelineCarry(later.record, later.tick, kind);
    turn = later.turn;
    descent = later.descent;
    plain = true;
    request = earlier.request;
    standsAlone = false;
    thread = "";
    completion = later.also == null ? later : null;
  }

  private SetUp(SetUp pastless, Extras its, StoresRequest request) {
    kind = pastless.kind;
    owner = request.store;
    followsNoRead = true;
    Extras rest = new Extras(null, its.timerMessage, its.zipped, its.completes, its.site);
    extras = rest.hasOnlySite() && rest.site == Sites.NONE ? null : rest;
    causelineCarry(request.record, request.tick, kind);
    turn = pastless.turn;
    descent = null;
    plain = Stamps.isPlainSend(record, tick);
    this.request = 0;
    standsAlone = false;
    thread = "";
  }

  /**
   * The set-up with which this function, or with null a task, runs. What a store's plugin does for
   * a request follows that request, whose own stamp serves. The framework's replies need no past.
   */
  public SetUp forRunOf(@Nullable Object function) {
    return extras != null
            && extras.relayed instanceof StoresRequest request
            && (function == null || Authors.isApplication(function))
        ? new SetUp(this, extras, request)
        : this;
  }

  /** This set-up, or in its place one of a callback's inputs that descends from it. */
  public SetUp latestAmong(@Nullable Completion inputs) {
    SetUp latest = this;
    boolean mayYield = plain && (extras == null || extras.hasOnlySite());
    for (Completion input = mayYield ? inputs : null; input != null; input = input.also) {
      Descent its = input.descent;
      if (its != null && input.isPlain() && its.has(latest.record)) {
        latest = new SetUp(this, input);
      }
    }
    return latest;
  }

  /** Whether a continuation that it has set up gains nothing from these sends. */
  public boolean includesAll(@Nullable Completion sends) {
    for (Completion send = sends; send != null; send = send.also) {
      if (!includes(send)) {
        return false;
      }
    }
    return true;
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
  public static SetUp unknownUntilItRuns() {
    SetUp made = unknown();
    made.record = Stamp.UNKNOWN;
    return made;
  }

  public static @Nullable SetUp unlessPastless(Frame frame, BuiltIn kind) {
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
    TracedActor store = storeOf(frame);
    boolean hasPast =
        store == null ? Stamp.isRecord(frame.record) : !Stamps.hasNoPast(frame.record, frame.tick);
    if (frame.relays == Relays.NOTHING || !hasPast) {
      return null;
    }
    OwnCarrier relayed = store == null ? new OwnCarrier() : new StoresRequest(store);
    relayed.causelineCarry(Stamps.dated(frame.record, frame.tick), frame.tick, frame.payload);
    return relayed;
  }

  /** The store that is running, or for whose request the framework's callback runs. */
  private static @Nullable TracedActor storeOf(Frame frame) {
    TracedActor running = frame.traced;
    if (running != null && running.isStore) {
      running.describeAsFrameworks();
      running.storesThread = Thread.currentThread().getId();
      return running;
    }
    Extras extras = frame.continuation.servesRelayed() ? frame.continuation.setUp().extras : null;
    return extras != null && extras.relayed instanceof StoresRequest request ? request.store : null;
  }

  public boolean hasPast() {
    return !Stamps.hasNoPast(record, tick);
  }

  /** Whether it names the send's record too, or descends from that. */
  public boolean includes(Completion send) {
    return plain && (send.record == record ? send.isPlain() : Descent.covers(descent, send));
  }

  /** The completion by code that has added nothing to this past. */
  public Completion completion() {
    if (completion == null) {
      completion = new Completion(record, tick, turn, null, thread, null, descent);
    }
    return completion;
  }
}
