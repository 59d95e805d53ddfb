package io.causeline.agent.trace.tasks;

import org.jspecify.annotations.Nullable;

/**
 * An ask's reply as it was sent. A future that only waited for it, as {@code allOf} does, holds a
 * part instead, which lets go of the message once it has been received.
 */
final class AskReply {
  final boolean isPart;
  private @Nullable Object message;
  private boolean received;
  private @Nullable AskReply part;

  /** For one of two arguments of a callback: the reply that it stands for. */
  private @Nullable AskReply argument;

  AskReply(Object message) {
    this(message, false);
  }

  private AskReply(@Nullable Object message, boolean isPart) {
    this.message = message;
    this.isPart = isPart;
  }

  @Nullable Object message() {
    return message;
  }

  AskReply asPart() {
    AskReply made = isPart ? this : part;
    if (made == null) {
      made = new AskReply(message, true);
      made.received = received;
      part = made;
    }
    return made;
  }

  /** For a callback that is given two values, of which its own future will have neither. */
  AskReply asArgument() {
    if (isPart) {
      return this;
    }
    AskReply made = new AskReply(message, true);
    made.argument = this;
    return made;
  }

  /** Whether a callback that takes a value is given this reply. */
  boolean isGiven() {
    return !isPart || argument != null;
  }

  /** Lets go of a part's message. The ask's own future may still be read. */
  void letGo() {
    message = null;
  }

  boolean isReceived() {
    return received || (part != null && part.received);
  }

  /** Null if this is a part that has been received before. */
  @Nullable Object receive() {
    Object taken = message;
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
