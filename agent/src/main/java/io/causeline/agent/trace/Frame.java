package io.causeline.agent.trace;

import io.causeline.agent.trace.Messages.Kind;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * One thing that a thread is doing, which decides the stamp of whatever is sent meanwhile. As a
 * carrier, it holds the message that is being handled or relayed.
 */
public final class Frame extends Slot {
  /** Who is running. */
  enum Mode {
    /** No actor and no continuation: a send is a root. */
    THREAD,
    /** The framework: what it makes has a past only as an answer. See {@link Answers}. */
    FRAMEWORK,
    /** An application actor. */
    ACTOR,
    /** A continuation that has an owner or a past. */
    STRAND,
    /** The agent has lost track: what is sent has an unknown past. */
    LOST
  }

  /** Which messages keep this frame's stamp instead of being new sends. */
  enum Relays {
    NOTHING,
    /** The same payload, however it is wrapped. */
    SAME,
    /** Whatever comes out: the frame covers nothing but one message's transport. */
    ANY
  }

  final Frames stack;
  final Context context;
  final Activation activation = new Activation(this);

  Mode mode = Mode.THREAD;
  Relays relays = Relays.NOTHING;
  @Nullable Cell cell;
  @Nullable Continuation continuation;

  /** The message of the timer that is being started. */
  @Nullable Object timerMessage;

  /** The two futures that are being zipped. */
  Object @Nullable [] zipped;

  /** The future whose result is being handed to a promise; the promise itself after a merge. */
  private @Nullable Object resultFrom;

  /** Whether this is the transport of an ask's reply, which completes a future. */
  boolean replying;

  /** Whether one of the framework's actors has recorded the receive that it is answering. */
  boolean answering;

  /** Whether the recorder's context was saved for this frame. */
  private boolean saved;

  /** Its place on the stack. The frame at 0 stands for the bare thread. */
  final int depth;

  Frame(Frames stack, int depth) {
    this.stack = stack;
    this.context = stack.context;
    this.depth = depth;
  }

  /** Starts on the transport of a message that has its stamp already. */
  public static Frame relay(Carrier carrier) {
    Frame frame = Frames.current().next();
    Stamps.copy(carrier, frame);
    return frame.push(Mode.FRAMEWORK, Relays.ANY);
  }

  /** Sends a message to something that has no mailbox, and starts on its transport. */
  public static Frame sendAndRelay(Object message) {
    Frames stack = Frames.current();
    Frame frame = stack.next();
    stack.top().send(message, frame);
    return frame.push(Mode.FRAMEWORK, Relays.ANY);
  }

  /** Sends an ask's reply, and starts on its transport. */
  public static Frame reply(Object message) {
    Frame frame = sendAndRelay(message);
    frame.replying = true;
    return frame;
  }

  /** Starts on work of the framework's own, which no message that is passing through causes. */
  public static Frame originate() {
    return Frames.current().next().push(Mode.FRAMEWORK, Relays.NOTHING);
  }

  /** Starts on such work inside a framework actor, which stays the parent of what it spawns. */
  public static Frame originateInActor() {
    Cell running = Frames.current().top().cell;
    Frame frame = originate();
    frame.cell = running;
    return frame;
  }

  /** Ends a frame, and any above it that an error left behind. Null stands for no frame. */
  public static void leave(@Nullable Frame frame) {
    if (frame == null || frame.depth == 0) {
      return;
    }
    try {
      if (frame.mode == Mode.ACTOR) {
        frame.activation.settle();
      }
    } finally {
      frame.stack.popThrough(frame);
    }
  }

  /** The actor that is running, whether the application's or the framework's. */
  public @Nullable Cell cell() {
    return cell;
  }

  /** What the application actor is doing, or null if none is running. */
  public @Nullable Activation activation() {
    return mode == Mode.ACTOR ? activation : null;
  }

  public boolean isFrameworks() {
    return mode == Mode.FRAMEWORK;
  }

  public void startingTimer(@Nullable Object message) {
    timerMessage = message;
  }

  public @Nullable Object resultFrom() {
    return resultFrom;
  }

  public void takeResultFrom(@Nullable Object future) {
    resultFrom = future;
  }

  public void zipping(Object @Nullable [] futures) {
    zipped = futures;
  }

  /** Decides the stamp of a message that is sent now, and puts it on {@code out}. */
  public void send(Object message, Carrier out) {
    Kind kind = Messages.kindOf(message);
    if (kind == Kind.APPLICATION) {
      send(message, true, out);
    } else if (kind == Kind.LOG) {
      out.causelineCarry(Stamp.NONE, Stamps.NO_PAST, message);
    } else if (kind == Kind.INTERNAL && message instanceof Carrier signal) {
      Stamps.copy(signal, out);
    } else if ((kind == Kind.ADAPTER || kind == Kind.TIMER) && relays == Relays.ANY) {
      Stamps.copy(this, out);
    } else if (kind == Kind.TERMINATED && payload == BuiltIn.DEATH_NOTICE) {
      Stamps.copy(this, out);
    } else {
      sendWrapped(message, kind, out);
    }
  }

  /** Sends a set-up or a completion. A relay's own futures do not carry the message it relays. */
  void sendBuiltIn(BuiltIn message, Carrier out) {
    if (mode == Mode.FRAMEWORK) {
      Answers.send(this, message, out);
    } else {
      send(message, false, out);
    }
  }

  /** Takes a stashed message up again, in place of the one that was being handled. */
  public void resume(Parcel stashed) {
    if (mode == Mode.ACTOR) {
      activation.resume(stashed);
    } else if (mode == Mode.FRAMEWORK) {
      Stamps.copy(stashed, this);
      answering = false;
    }
  }

  /** Gives up on this frame after an error. A bare thread has nothing that could be confused. */
  void lose() {
    if (depth > 0) {
      mode = Mode.LOST;
      relays = Relays.NOTHING;
    }
  }

  Frame push(Mode mode, Relays relays) {
    if (this.mode != mode) {
      this.mode = mode;
    }
    if (this.relays != relays) {
      this.relays = relays;
    }
    stack.setTop(this);
    return this;
  }

  /** Keeps what the recorder has entered further down the stack out of this frame's records. */
  void saveContext() {
    if (!saved) {
      context.push();
      saved = true;
    }
  }

  private void sendWrapped(Object message, Kind kind, Carrier out) {
    Object content = Messages.unwrap(message);
    if (kind == Kind.TIMER && continuation != null && continuation.timerMessage != null) {
      content = Messages.unwrap(continuation.timerMessage);
    }
    boolean relayed = passesOn(content);
    send(content, Messages.kindOf(content) == Kind.APPLICATION, out);
    if (kind == Kind.ADAPTER && !relayed && !Messages.isDeclared(content)) {
      // A future's failure or plain value: only the message made from it has a useful name.
      out.causelineCarry(out.causelineRecord(), out.causelineTick(), null);
    }
  }

  boolean passesOn(Object content) {
    return relays == Relays.ANY || (relays == Relays.SAME && content == payload);
  }

  private void send(Object content, boolean applications, Carrier out) {
    if (passesOn(content)) {
      if (continuation != null) {
        continuation.passedOn = true;
      }
      out.causelineCarry(record, tick, content);
      return;
    }
    if (mode == Mode.ACTOR) {
      activation.open();
    } else if (mode == Mode.STRAND && continuation != null) {
      continuation.open(this);
    } else if (mode == Mode.FRAMEWORK) {
      Answers.send(this, content, out);
      return;
    } else if (mode != Mode.THREAD || !(applications || Conduct.isRequest(content))) {
      out.causelineCarry(Stamp.NONE, mode == Mode.LOST ? 0 : Stamps.NO_PAST, content);
      return;
    }
    Node.recorder().send(context, content);
    out.causelineCarry(context.stampId(), context.stampBits(), content);
  }

  void clear() {
    if (saved) {
      saved = false;
      context.pop();
    }
    payload = null;
    cell = null;
    continuation = null;
    timerMessage = null;
    zipped = null;
    resultFrom = null;
    replying = false;
    answering = false;
    activation.clear();
  }
}
