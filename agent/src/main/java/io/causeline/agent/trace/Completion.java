package io.causeline.agent.trace;

import io.causeline.recorder.BuiltIn;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * The send that completed a future. A list of them, where a future waited for several.
 *
 * @param message an ask's reply as it was sent, else {@link BuiltIn#COMPLETION}
 * @param value the result that the future was completed with, unwrapped
 * @param thread the thread to name, if the send has no past
 */
public record Completion(
    long record,
    long tick,
    Object message,
    @Nullable Object value,
    String thread,
    @Nullable Completion also) {

  /** For a future that two threads raced to complete, or whose sources cannot be told. */
  public static final Completion UNKNOWN =
      new Completion(Stamp.NONE, 0, BuiltIn.COMPLETION, null, "", null);

  /** Sends the completion of a future from whatever the frame is doing. */
  public static Completion send(Frame frame, @Nullable Object result) {
    Object value = Messages.valueOf(result);
    String thread = Thread.currentThread().getName();
    if (frame.replying && frame.payload != null) {
      return new Completion(frame.record, frame.tick, frame.payload, value, thread, null);
    }
    Completion passed = frame.continuation == null ? null : frame.continuation.passOn(value);
    if (passed != null) {
      return passed;
    }
    Slot sent = new Slot();
    frame.sendBuiltIn(BuiltIn.COMPLETION, sent);
    return new Completion(sent.record, sent.tick, BuiltIn.COMPLETION, value, thread, null);
  }

  /** Both lists as one. It takes as long as {@code first} is. */
  public static @Nullable Completion both(@Nullable Completion first, @Nullable Completion rest) {
    if (rest == null) {
      return first;
    }
    Completion result = rest;
    for (Completion c = first; c != null; c = c.also) {
      result = new Completion(c.record, c.tick, c.message, c.value, c.thread, result);
    }
    return result;
  }

  /** The sends in the list that have a past, in their order. It shares what it can. */
  @SuppressWarnings("ReferenceEquality")
  @Nullable Completion withPast() {
    Completion rest = also == null ? null : also.withPast();
    if (!hasPast()) {
      return rest;
    }
    return rest == also ? this : new Completion(record, tick, message, value, thread, rest);
  }

  int count() {
    return also == null ? 1 : 1 + also.count();
  }

  boolean isReply() {
    return message != BuiltIn.COMPLETION;
  }

  /** Whether no send in the list has a past. */
  boolean isPastless() {
    for (Completion c = this; c != null; c = c.also) {
      if (c.hasPast()) {
        return false;
      }
    }
    return true;
  }

  boolean hasPast() {
    return !Stamps.hasNoPast(record, tick);
  }
}
