package io.causeline.agent.trace;

import io.causeline.recorder.BuiltIn;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * The send that completed a future. A list of them, where a future waited for several.
 *
 * @param turn the turn whose own record the send names, or 0
 * @param reply an ask's reply; null for any other completion
 * @param value the result that the future was completed with, unwrapped
 * @param thread the thread to name, if the send has no past
 */
public record Completion(
    long record,
    long tick,
    long turn,
    @Nullable Reply reply,
    @Nullable Object value,
    String thread,
    @Nullable Completion also) {

  /** An ask's reply as it was sent. */
  static final class Reply {
    final Object message;
    boolean received;

    Reply(Object message) {
      this.message = message;
    }
  }

  /** For a future that two threads raced to complete, or whose sources cannot be told. */
  public static final Completion UNKNOWN = new Completion(Stamp.NONE, 0, 0, null, null, "", null);

  /** Sends the completion of a future from whatever the frame is doing. */
  public static Completion send(Frame frame, @Nullable Object result) {
    Object value = Messages.valueOf(result);
    String thread = Thread.currentThread().getName();
    if (frame.replying && frame.payload != null) {
      return new Completion(
          frame.record, frame.tick, 0, new Reply(frame.payload), value, thread, null);
    }
    Completion passed = frame.continuation == null ? null : frame.continuation.passOn(frame, value);
    if (passed != null) {
      return passed;
    }
    Slot sent = new Slot();
    frame.sendBuiltIn(BuiltIn.COMPLETION, sent);
    return new Completion(sent.record, sent.tick, frame.turnOfSends(), null, value, thread, null);
  }

  /** Both lists as one. It takes as long as {@code first} is. */
  public static @Nullable Completion both(@Nullable Completion first, @Nullable Completion rest) {
    if (rest == null) {
      return first;
    }
    Completion result = rest;
    for (Completion c = first; c != null; c = c.also) {
      result = new Completion(c.record, c.tick, c.turn, c.reply, c.value, c.thread, result);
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
    return rest == also ? this : new Completion(record, tick, turn, reply, value, thread, rest);
  }

  int count() {
    return also == null ? 1 : 1 + also.count();
  }

  boolean isReply() {
    return reply != null;
  }

  /** What a callback receives. */
  Object messageForCallback() {
    if (reply == null) {
      return BuiltIn.COMPLETION;
    }
    reply.received = true;
    return reply.message;
  }

  /** What a read receives. A cached future is read again and again, but its reply came once. */
  Object messageForRead() {
    return reply == null || reply.received ? BuiltIn.COMPLETION : messageForCallback();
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
