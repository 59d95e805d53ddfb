package io.causeline.agent.trace.core;

import io.causeline.agent.trace.AskReply;
import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Stamps;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.base.ThreadNames;
import io.causeline.wire.Stamp;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The send that completed a future. A list of them, where a future waited for several. */
public final class Completion {
  /**
   * For a future that two threads raced to complete, or whose sources cannot be told. It has no
   * date, so it may stand for a send that is still to come.
   */
  public static final Completion UNKNOWN = new Completion(Stamp.NONE, 0, 0, null, "", null);

  public final long record;
  public final long tick;

  /** The turn whose own record the send names, or 0. */
  public final long turn;

  /** Null unless the send is an ask's reply. */
  public final @Nullable AskReply reply;

  /** The thread to name, if the send has no past. */
  public final String thread;

  public final @Nullable Completion also;

  /** Null unless the send is a strand's, and has no record of its own. */
  final @Nullable Descent descent;

  /** Whether no send in the list has a past. */
  public final boolean pastless;

  /** Whether a send in the list has an unknown past that {@link #dated} would give a date. */
  final boolean undated;

  /** How many sends the list has. */
  final int count;

  /** Whether a send in the list has a {@link #value}. */
  private final boolean hasValue;

  public Completion(
      long record,
      long tick,
      long turn,
      @Nullable AskReply reply,
      String thread,
      @Nullable Completion also) {
    this(record, tick, turn, reply, thread, also, null);
  }

  public Completion(
      long record,
      long tick,
      long turn,
      @Nullable AskReply reply,
      String thread,
      @Nullable Completion also,
      @Nullable Descent descent) {
    this.descent = descent;
    this.record = record;
    this.tick = tick;
    this.turn = turn;
    this.reply = reply;
    this.thread = thread;
    this.also = also;
    pastless = Stamps.hasNoPast(record, tick) && (also == null || also.pastless);
    undated = lacksDate() || (also != null && also.undated);
    count = also == null ? 1 : also.count + 1;
    hasValue = (reply != null && !reply.isPart) || (also != null && also.hasValue);
  }

  /** For a send that has been made, and whose past is unknown. */
  public static Completion unknownNow() {
    return UNKNOWN.dated();
  }

  /** For a future that transport completes with this message in hand. */
  static Completion by(Carrier message) {
    long tick = message.causelineTick();
    long record = Stamps.dated(message.causelineRecord(), tick);
    return new Completion(record, tick, 0, null, ThreadNames.current(), null);
  }

  /** The same list, for sends that have all been made. Each unknown past in it has a date. */
  Completion dated() {
    long kept = lacksDate() ? Stamps.dated(record, tick) : record;
    return new Completion(
        kept,
        tick,
        turn,
        reply,
        thread,
        also != null && also.undated ? also.dated() : also,
        descent);
  }

  /** One with a turn stands for a send that this turn has put off. */
  private boolean lacksDate() {
    return turn == 0 && Stamps.isUndated(record, tick);
  }

  /** Sends the completion of a future from whatever the frame is doing. */
  public static Completion send(Frame frame, @Nullable Object result) {
    SetUp same = SetUp.unchangedIn(frame);
    return same != null && same.plain ? same.completion() : sendAnew(frame, result);
  }

  private static Completion sendAnew(Frame frame, @Nullable Object result) {
    String thread = ThreadNames.current();
    if (frame.replying && frame.payload != null) {
      AskReply reply = AskReply.of(frame.payload, Stamps.hasNoPast(frame.record, frame.tick));
      return new Completion(
          Stamps.dated(frame.record, frame.tick), frame.tick, 0, reply, thread, null);
    }
    Completion passed = frame.continuation.passOn(result);
    if (passed != null) {
      return passed;
    } else if (!frame.hasPast()) {
      return frame.stack.pastlessCompletion(thread);
    }
    OwnCarrier sent = frame.stack.scratch;
    frame.sendBuiltIn(BuiltIn.COMPLETION, sent);
    return new Completion(
        Stamps.dated(sent.record, sent.tick),
        sent.tick,
        frame.turn(),
        null,
        thread,
        null,
        frame.continuation.descentOf(sent));
  }

  /** Both lists as one. It takes as long as {@code first} is. */
  public static @Nullable Completion both(@Nullable Completion first, @Nullable Completion rest) {
    if (rest == null || first == rest) {
      return first;
    }
    Completion result = rest;
    for (Completion c = first; c != null; c = c.also) {
      result = c.before(result);
    }
    return result;
  }

  /** Both lists as one, for a future whose value is that of neither. */
  static @Nullable Completion parts(@Nullable Completion one, @Nullable Completion other) {
    return merged(one, other, AskReply::asPart);
  }

  /** Both lists as one, for a callback that is given the values of both. */
  static @Nullable Completion arguments(@Nullable Completion one, @Nullable Completion other) {
    return merged(one, other, AskReply::asArgument);
  }

  /** Both lists as one, for a callback that is given no value. */
  static @Nullable Completion withoutValues(@Nullable Completion one, @Nullable Completion other) {
    return merged(one, other, reply -> reply.isPart ? reply : null);
  }

  private static @Nullable Completion merged(
      @Nullable Completion one,
      @Nullable Completion other,
      Function<AskReply, @Nullable AskReply> change) {
    return one == other ? changed(one, change) : both(changed(one, change), changed(other, change));
  }

  private static @Nullable Completion changed(
      @Nullable Completion sends, Function<AskReply, @Nullable AskReply> change) {
    if (sends == null || !sends.hasValue) {
      return sends;
    }
    Completion result = null;
    for (Completion c = sends; c != null; c = c.also) {
      AskReply reply = c.reply == null ? null : change.apply(c.reply);
      result = new Completion(c.record, c.tick, c.turn, reply, c.thread, result, c.descent);
    }
    return result;
  }

  /** This one send, at the head of another list. */
  public Completion before(@Nullable Completion rest) {
    if (rest != null && rest.record == record && rest.tick == tick && rest.reply == reply) {
      return rest;
    }
    if (rest != null && Descent.covers(rest.descent, this)) {
      return rest;
    }
    Completion others = rest != null && Descent.covers(descent, rest) ? rest.also : rest;
    return others == also
        ? this
        : new Completion(record, tick, turn, reply, thread, others, descent);
  }

  /** Whether it only names its sender's latest record, and is no event. */
  boolean isPlain() {
    return reply == null && Stamps.isPlainSend(record, tick);
  }

  /** Whether another send of this list makes that one needless. */
  public boolean covers(Completion send) {
    for (Completion other = this; other != null; other = other.also) {
      if (other.record > send.record && Descent.covers(other.descent, send)) {
        return true;
      }
    }
    return false;
  }

  /** The ask's reply that this send is, if that is also the future's value. */
  public @Nullable Object value() {
    return reply == null || reply.isPart ? null : reply.message();
  }

  /** What a callback receives. */
  public Object messageForCallback() {
    return Objects.requireNonNullElse(reply == null ? null : reply.receive(), BuiltIn.COMPLETION);
  }

  /** What a read receives. A cached future is read again and again, but its reply came once. */
  public Object messageForRead() {
    boolean first = awaitsReceiver();
    Object message = messageForCallback();
    return first ? message : BuiltIn.COMPLETION;
  }

  /** Whether this is an ask's reply that a callback is given, and not only comes after. */
  public boolean isGiven() {
    return reply != null && reply.isGiven();
  }

  public boolean isPastless() {
    return pastless;
  }

  boolean awaitsReceiver() {
    return reply != null && !reply.isReceived();
  }

  public boolean hasPast() {
    return !Stamps.hasNoPast(record, tick);
  }
}
