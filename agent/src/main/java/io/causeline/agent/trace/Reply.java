package io.causeline.agent.trace;

import org.jspecify.annotations.Nullable;

/**
 * An ask's reply as it was sent. A future that only waited for it, as {@code allOf} does, holds a
 * part instead, which lets go of the message once it has been received.
 */
final class Reply {
  final boolean isPart;
  private @Nullable Object message;
  private boolean received;
  private @Nullable Reply part;

  Reply(Object message) {
    this(message, false);
  }

  private Reply(@Nullable Object message, boolean isPart) {
    this.message = message;
    this.isPart = isPart;
  }

  @Nullable Object message() {
    return message;
  }

  Reply asPart() {
    Reply made = isPart ? this : part;
    if (made == null) {
      made = new Reply(message, true);
      made.received = received;
      part = made;
    }
    return made;
  }

  boolean isReceived() {
    return received || (part != null && part.received);
  }

  /** Null if this is a part that has been received before. */
  @Nullable Object receive() {
    Object taken = message;
    received = true;
    if (isPart) {
      message = null;
    } else if (part != null) {
      part.received = true;
    }
    return taken;
  }
}
