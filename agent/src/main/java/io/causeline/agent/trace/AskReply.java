package io.causeline.agent.trace;

import io.causeline.recorder.fields.Collected;
import java.lang.ref.WeakReference;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An ask's reply as it was sent. A future that only waited for it, as {@code allOf} does, holds a
 * part instead. That keeps the message alive only if a rule needs a field that may yet change, and
 * only until it has been received.
 */
public final class AskReply {
  public final boolean isPart;
  private @Nullable Object message;

  /** In place of the message, for a part that does not keep it alive. */
  private @Nullable Unkept unkept;

  /** Whether its send has no record until it is received. */
  private boolean owesSend;

  private boolean received;
  private @Nullable AskReply part;

  /** For one of two arguments of a callback: the reply that it stands for. */
  private @Nullable AskReply argument;

  private static final class Unkept extends WeakReference<Object> {
    final Collected standIn;

    Unkept(Object message, Collected standIn) {
      super(message);
      this.standIn = standIn;
    }
  }

  public static AskReply of(Object message, boolean owesSend) {
    AskReply made = new AskReply(message, false);
    made.owesSend = owesSend;
    return made;
  }

  private AskReply(@Nullable Object message, boolean isPart) {
    this.message = message;
    this.isPart = isPart;
  }

  public @Nullable Object message() {
    return message;
  }

  public AskReply asPart() {
    AskReply made = isPart ? this : part;
    if (made == null) {
      Object held = message;
      Collected standIn = held == null || owesSend ? null : Node.recorder().standInForReceive(held);
      made = new AskReply(standIn == null ? held : null, true);
      made.unkept = held == null || standIn == null ? null : new Unkept(held, standIn);
      made.received = received;
      part = made;
    }
    return made;
  }

  /** For a callback that is given two values, of which its own future will have neither. */
  public AskReply asArgument() {
    if (isPart) {
      return this;
    }
    AskReply made = new AskReply(message, true);
    made.argument = this;
    return made;
  }

  /** Whether a callback that takes a value is given this reply. */
  public boolean isGiven() {
    return !isPart || argument != null;
  }

  /** Lets go of a part's message. The ask's own future may still be read. */
  public void letGo() {
    message = null;
  }

  public boolean isReceived() {
    return received || (part != null && part.received);
  }

  /** Null if this is a part that has been received before. */
  public @Nullable Object receive() {
    Object taken = message;
    Unkept weak = unkept;
    if (weak != null) {
      taken = Objects.requireNonNullElse(weak.get(), weak.standIn);
      unkept = null;
    }
    received = true;
    if (argument != null) {
      argument.receive();
    }
    if (isPart) {
      message = null;
    } else if (part != null) {
      part.received = true;
    }
    return taken;
  }
}
