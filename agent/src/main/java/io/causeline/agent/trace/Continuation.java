package io.causeline.agent.trace;

import io.causeline.agent.trace.Frame.Mode;
import io.causeline.agent.trace.Frame.Relays;
import io.causeline.recorder.ActorState;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.recorder.Recorder;
import io.causeline.wire.Stamp;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A future's callback, or the task of a timer or an executor. As a carrier, it holds the send that
 * set it up.
 *
 * <p>Its strand is recorded only if it sends, completes a future, or takes a reply for the
 * application. So the framework's own callbacks, of which one ask has several, leave no record.
 */
public final class Continuation extends Slot {
  /** A run that lasts longer may be a loop that polls the outside. */
  private static final long LONG_RUN_NANOS = 1_000_000_000;

  private final BuiltIn kind;

  /** The turn whose own record the set-up names. */
  final long setUpIn;

  private long begunAt;
  private final @Nullable ActorState owner;
  private final String thread;
  private final boolean applications;

  /** The message that a relay was passing on when it set this up, as a slow router does. */
  private final @Nullable Slot relayed;

  final @Nullable Object timerMessage;
  private Object @Nullable [] zipped;

  /** The future whose result it waits for. */
  private @Nullable Object source;

  private @Nullable Completion inputs;
  private boolean open;

  /** Whether it has handed its input on unchanged, which makes it transport. */
  boolean passedOn;

  private Continuation(Frame frame, BuiltIn kind, boolean applications) {
    this.kind = kind;
    this.applications = applications;
    this.thread = Thread.currentThread().getName();
    this.timerMessage = frame.timerMessage;
    this.zipped = frame.zipped;
    frame.sendBuiltIn(kind, this);
    setUpIn = frame.turnOfSends();
    if (frame.mode == Mode.ACTOR && frame.cell != null) {
      owner = frame.cell;
    } else {
      owner =
          frame.mode == Mode.STRAND && frame.continuation != null ? frame.continuation.owner : null;
    }
    boolean relaying = frame.mode == Mode.FRAMEWORK && frame.relays != Relays.NOTHING;
    relayed = relaying && Stamp.isRecord(frame.record) ? new Slot() : null;
    if (relayed != null) {
      Stamps.copy(frame, relayed);
    }
  }

  /** Sets up a callback from whatever the thread is doing. */
  public static Continuation callback(Object function) {
    Frame frame = Frames.current().top();
    // A promise as the callback is completeWith, by which an actor itself completes that promise.
    boolean completes = function instanceof AtomicReference && frame.mode == Mode.ACTOR;
    return new Continuation(frame, BuiltIn.CALLBACK, completes || Authors.isApplication(function));
  }

  /** Sets up a timer. Null if its firings would be roots in any case. */
  public static @Nullable Continuation timer() {
    return unlessPastless(BuiltIn.TIMER);
  }

  /** Sets up an executor's task. Null if its sends would be roots in any case. */
  static @Nullable Continuation task() {
    return unlessPastless(BuiltIn.TASK);
  }

  private static @Nullable Continuation unlessPastless(BuiltIn kind) {
    Frame frame = Frames.current().top();
    if (!frame.hasPast()) {
      return null;
    }
    Continuation made = new Continuation(frame, kind, true);
    return Stamps.hasNoPast(made.record, made.tick) && made.relayed == null ? null : made;
  }

  /** Notes the future that it waits for, unless it knows one. */
  public void waitFor(Object future) {
    if (source == null) {
      source = future;
    }
  }

  /** Returns the future that it waited for, and lets go of it. */
  public @Nullable Object takeSource() {
    Object future = source;
    source = null;
    return future;
  }

  /** A failure ends a zip by itself, without the other future. */
  public void unzip() {
    zipped = null;
  }

  /** Enters one run. Runs do not overlap: a repeating timer is armed again after each. */
  public Frame begin(@Nullable Completion received) {
    inputs = received;
    open = false;
    passedOn = false;
    Frame frame = Frames.current().next();
    frame.continuation = this;
    boolean hasPast = !Stamps.hasNoPast(record, tick);
    for (int i = 0; zipped != null && i < zipped.length; i++) {
      Completion part = Outcomes.ofScala(zipped[i]);
      hasPast |= part != null && !part.isPastless();
    }
    for (Completion input = received; input != null; input = input.also()) {
      hasPast |= input.hasPast();
      Completion.Reply reply = input.reply();
      if (reply != null) {
        frame.causelineCarry(input.record(), input.tick(), reply.message);
      }
    }
    begunAt = System.nanoTime();
    Mode mode = hasPast ? Mode.STRAND : Mode.THREAD;
    if (relayed != null && frame.payload == null) {
      Stamps.copy(relayed, frame);
      mode = hasPast ? Mode.STRAND : Mode.FRAMEWORK;
    }
    // A reply that is joined with other results is no longer just being piped on.
    boolean pipes = frame.payload != null && (received == null || received.also() == null);
    frame.push(mode, pipes ? Relays.SAME : Relays.NOTHING).saveContext();
    return frame;
  }

  /** Leaves the run that {@code frame} stands for. */
  public static void end(@Nullable Frame frame) {
    Continuation running = frame == null ? null : frame.continuation;
    try {
      if (frame != null && running != null) {
        running.finish(frame);
      }
    } finally {
      Frame.leave(frame);
    }
  }

  /** Makes the running continuation, if there is one, receive another future's completion too. */
  public static void alsoReceive(Frame frame, @Nullable Completion more) {
    Continuation running = frame.continuation;
    if (running == null || more == null || frame.mode == Mode.LOST) {
      return;
    }
    running.inputs = Completion.both(more, running.inputs);
    frame.relays = Relays.NOTHING;
    if (running.open || frame.onOwnStrand) {
      running.join(frame.context, more);
    } else if (!more.isPastless()) {
      frame.mode = Mode.STRAND;
    }
  }

  boolean hasRunLong() {
    return System.nanoTime() - begunAt > LONG_RUN_NANOS;
  }

  /**
   * Whether the set-up is all the past that this run has so far. What it sets up or completes then
   * has the same past, and can take the same stamp in place of a record.
   */
  boolean addsNothing() {
    if (open || zipped != null || !isPlainSend(record, tick)) {
      return false;
    }
    for (Completion input = inputs; input != null; input = input.also()) {
      if (!isLikeSetUp(input)) {
        return false;
      }
    }
    return true;
  }

  /** Whether this run comes after a send already, and is caused by it. */
  boolean follows(Completion send) {
    for (Completion input = inputs; input != null; input = input.also()) {
      if (input.record() == send.record() && input.tick() == send.tick()) {
        return true;
      }
    }
    return isLikeSetUp(send);
  }

  /** Sends that name one record, and have none of their own, have the same past and causes. */
  private boolean isLikeSetUp(Completion send) {
    return send.record() == record
        && !send.isReply()
        && isPlainSend(record, tick)
        && isPlainSend(send.record(), send.tick());
  }

  private static boolean isPlainSend(long record, long tick) {
    return Stamp.isRecord(record) && Stamp.index(tick) != 0;
  }

  /** Records the strand's beginning, unless that is done. */
  void open(Frame frame) {
    if (open) {
      return;
    }
    open = true;
    Recorder recorder = Node.recorder();
    Context context = frame.context;
    if (Stamps.hasNoPast(record, tick)) {
      recorder.root(context, thread, kind);
      recorder.strand(context, owner, kind, context.stampId(), context.stampBits());
    } else {
      recorder.strand(context, owner, kind, record, tick);
    }
    if (zipped == null) {
      join(context, inputs);
    } else {
      for (Object future : zipped) {
        join(context, Outcomes.ofScala(future));
      }
    }
  }

  /** The completion to hand on, if this run only moves a result from one future to the next. */
  @Nullable Completion passOn(Frame frame, @Nullable Object value) {
    Completion input = inputs;
    if (open || frame.onOwnStrand || input == null || zipped != null) {
      return null;
    } else if (passedOn) {
      // The reply has gone its way. What waits for this run follows it, but does not receive it.
      return new Completion(
          input.record(), input.tick(), 0, null, value, input.thread(), input.also());
    } else if (!applications && input.value() == value) {
      passedOn = true;
      return input;
    }
    return null;
  }

  private void finish(Frame frame) {
    if (applications && !passedOn && zipped == null && frame.mode == Mode.STRAND) {
      for (Completion input = inputs; input != null; input = input.also()) {
        if (input.isReply()) {
          open(frame);
        }
      }
    }
    inputs = null;
    zipped = null;
  }

  private void join(Context context, @Nullable Completion completions) {
    Recorder recorder = Node.recorder();
    for (Completion input = completions; input != null; input = input.also()) {
      Object message = input.messageForCallback();
      if (!input.hasPast()) {
        recorder.root(context, input.thread(), message);
        recorder.join(context, message, context.stampId(), context.stampBits());
      } else if (!isLikeSetUp(input)) {
        recorder.join(context, message, input.record(), input.tick());
      }
    }
  }
}
