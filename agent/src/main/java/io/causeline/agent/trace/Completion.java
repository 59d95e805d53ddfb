package io.causeline.agent.trace;

import io.causeline.recorder.BuiltIn;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/** The send that completed a future. A list of them, where a future waited for several. */
public final class Completion {
  /** For a future that two threads raced to complete, or whose sources cannot be told. */
  public static final Completion UNKNOWN = new Completion(Stamp.NONE, 0, 0, null, "", null);

  final long record;
  final long tick;

  /** The turn whose own record the send names, or 0. */
  final long turn;

  /** Null unless the send is an ask's reply. */
  final @Nullable Reply reply;

  /** The thread to name, if the send has no past. */
  final String thread;

  final @Nullable Completion also;

  /** Whether no send in the list has a past. */
  final boolean pastless;

  /** An ask's reply as it was sent. */
  static final class Reply {
    final Object message;
    boolean received;

    Reply(Object message) {
      this.message = message;
    }
  }

  Completion(
      long record,
      long tick,
      long turn,
      @Nullable Reply reply,
      String thread,
      @Nullable Completion also) {
    this.record = record;
    this.tick = tick;
    this.turn = turn;
    this.reply = reply;
    this.thread = thread;
    this.also = also;
    pastless = Stamps.hasNoPast(record, tick) && (also == null || also.pastless);
  }

  /** Sends the completion of a future from whatever the frame is doing. */
  public static Completion send(Frame frame, @Nullable Object result) {
    SetUp same = SetUp.unchangedIn(frame);
    return same != null && same.plain ? same.completion() : sendAnew(frame, result);
  }

  private static Completion sendAnew(Frame frame, @Nullable Object result) {
    String thread = Thread.currentThread().getName();
    if (frame.replying && frame.payload != null) {
      return new Completion(frame.record, frame.tick, 0, new Reply(frame.payload), thread, null);
    }
    Completion passed = frame.continuation.passOn(result);
    if (passed != null) {
      return passed;
    } else if (!frame.hasPast()) {
      return frame.stack.pastlessCompletion(thread);
    }
    Slot sent = frame.stack.scratch;
    frame.sendBuiltIn(BuiltIn.COMPLETION, sent);
    return new Completion(sent.record, sent.tick, frame.turn(), null, thread, null);
  }

  /** Both lists as one. It takes as long as {@code first} is. */
  static @Nullable Completion both(@Nullable Completion first, @Nullable Completion rest) {
    if (rest == null || first == rest) {
      return first;
    }
    Completion result = rest;
    for (Completion c = first; c != null; c = c.also) {
      result = c.before(result);
    }
    return result;
  }

  /** This one send, at the head of another list. */
  private Completion before(@Nullable Completion rest) {
    return rest == also ? this : new Completion(record, tick, turn, reply, thread, rest);
  }

  /** The sends in the list that have a past, in their order. It shares what it can. */
  @Nullable Completion withPast() {
    Completion rest = also == null ? null : also.withPast();
    return hasPast() ? before(rest) : rest;
  }

  int count() {
    return also == null ? 1 : 1 + also.count();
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
    return awaitsReceiver() ? messageForCallback() : BuiltIn.COMPLETION;
  }

  boolean awaitsReceiver() {
    return reply != null && !reply.received;
  }

  boolean hasPast() {
    return !Stamps.hasNoPast(record, tick);
  }
}
