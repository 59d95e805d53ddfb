package io.causeline.recorder.shipper.link;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.causeline.recorder.shipper.clock.MeasuredClock;
import io.causeline.recorder.shipper.clock.StandstillWatch;
import io.causeline.recorder.shipper.clock.UnmeasuredSpan;
import io.causeline.recorder.shipper.spool.Batches;
import io.causeline.wire.Notice;
import io.causeline.wire.Slices;
import io.causeline.wire.protocol.AgentMessage;
import io.causeline.wire.protocol.AgentMessage.Busyness;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Measures a node's clock, and says which batches may leave. A frozen machine's clock stands still,
 * and only a monitor can tell. So a batch waits for the answer to a ping that was sent after the
 * batch was made, and if that answer shows a jump, the batch states it as its clock's error. If
 * cluster time may have stood still, the batch waits until that is known, so as to tell of it.
 *
 * <p>If the ping itself was slow, its answer could hide a jump. The batch then waits for a better
 * one, since any later answer vouches for it as well. If none comes, batches state what the answers
 * allow, short of what would lose their records. Overloaded monitors are slow by their own fault,
 * so the wait lasts as long as that does. See journal/decisions/times-bounded-from-both-sides.md.
 */
public final class Pings {
  /** A ping waits this much longer than a round for batches that it could confirm. */
  private static final long PING_SLACK = MILLISECONDS.toNanos(50);

  private static final int QUICK_PINGS = 4;

  /** A busy machine's pings are often slower than its best by less than this. */
  private static final long DOUBT_IGNORED = MILLISECONDS.toNanos(50);

  /** A monitor that has caught up after a freeze is unsure of the time for a second. */
  private static final long BETTER_ANSWER_AWAITED = MILLISECONDS.toNanos(1100);

  /** A slow link must cost no records, which an error of over 500 ms would. */
  private static final int DOUBT_STATED_MICROS_MAX = 450_000;

  /** A greater doubt cannot be stated, so a better answer is awaited for longer. */
  private static final long AWAITED_IN_GRAVE_DOUBT = MILLISECONDS.toNanos(3000);

  /** A ping on its way, and the number after the last batch that its answer confirms. */
  private record Sent(long nonce, long confirms) {}

  /** What is done about slow pings. Only a quick one, or an outage, leads back to the first. */
  private enum Doubt {
    NONE,
    AWAITING_BETTER,
    STATED
  }

  private final Batches spool;
  private final Deque<Sent> unanswered = new ArrayDeque<>();
  private StandstillWatch watch = new StandstillWatch();

  /** The number after the last batch whose ping is answered. */
  private long answeredFor;

  private long confirmed;

  /** No batch from this one on has left, so each can still be changed. */
  private long offered;

  private Doubt doubt = Doubt.NONE;
  private long doubtSince;
  private long answeredAt;
  private boolean holdsBack;
  private long pingAt;
  private int slicesInRound = Slices.IN_A_ROUND;

  public Pings(Batches spool) {
    this.spool = spool;
  }

  /** Whether the first few round trips, which are slow while code is cold, are over. */
  public static boolean isSettled(MeasuredClock clock) {
    return clock.samples() >= QUICK_PINGS;
  }

  /** The number after the last batch that may be sent. */
  public long confirmed() {
    return confirmed;
  }

  /** Whether batches wait for a further answer, although their own has come. */
  public boolean holdsBack() {
    return holdsBack;
  }

  public boolean isWaiting() {
    return !unanswered.isEmpty();
  }

  public void connected(long now) {
    unanswered.clear();
    pingAt = now;
  }

  /** Starts again for a node whose batches count from 0. */
  public void reset() {
    answeredFor = 0;
    confirmed = 0;
    offered = 0;
    watch = new StandstillWatch();
  }

  /**
   * Returns a ping if one is due, which the caller must send at once. Call it before any batch
   * leaves.
   */
  public AgentMessage.@Nullable Ping due(MeasuredClock clock, long now) {
    offered = confirmed;
    long asked = unanswered.isEmpty() ? answeredFor : unanswered.getLast().confirms();
    if ((asked == spool.next() || waitsForNext(asked)) && now - pingAt < 0) {
      return null;
    }
    pingAt = now + MICROSECONDS.toNanos(slicesInRound * Slices.MICROS) + PING_SLACK;
    unanswered.addLast(new Sent(clock.localNanos(), spool.next()));
    return new AgentMessage.Ping(unanswered.getLast().nonce());
  }

  /**
   * The batches of a round share one ping and one write, which cost both ends more than the bytes
   * do. A node's first batch does not wait. See journal/decisions/batches-in-rounds.md.
   */
  private boolean waitsForNext(long batch) {
    return batch > 0
        && spool.next() - batch < slicesInRound
        && Slices.endsWithinRound(spool.watermark(), slicesInRound);
  }

  public void answered(AgentMessage.Pong pong, MeasuredClock clock, long now) {
    long received = clock.localNanos();
    // The monitor's wait is no part of the round trip.
    long sent = pong.nonce() + Math.min(pong.heldMicros() * 1000, received - pong.nonce());
    int jump = clock.sample(sent, received, pong.time(), pong.error());
    jump = Math.max(jump, weighDoubt(clock, pong.busyness() == Busyness.OVERLOADED, now));
    Notice.Standstill standstill =
        watch.sample(sent, received, pong.time(), pong.error(), clock.aheadMicros());
    int error = Math.max(jump, watch.disputedMicros(clock.aheadMicros()));
    if (error > 0) {
      spool.widenClockError(offered, error);
    }
    if (standstill != null) {
      spool.tell(offered, standstill);
    }
    UnmeasuredSpan unmeasured = clock.unmeasured();
    if (unmeasured != null) {
      spool.narrowClockError(unmeasured);
    }
    while (!unanswered.isEmpty() && pong.nonce() - unanswered.getFirst().nonce() >= 0) {
      answeredFor = unanswered.removeFirst().confirms();
    }
    boolean inDoubt = doubt == Doubt.AWAITING_BETTER;
    holdsBack = watch.isUndecided() || inDoubt;
    // A clock that is in any doubt is measured as often as ever.
    boolean mayRest = pong.busyness() == Busyness.CALM && !holdsBack && error == 0;
    slicesInRound = mayRest ? Slices.IN_A_LONG_ROUND : Slices.IN_A_ROUND;
    confirmed = holdsBack ? confirmed : answeredFor;
    // A monitor that read one ping late is running now, so this is the best time for the next.
    boolean asksAgain = inDoubt && unanswered.isEmpty() && received - pong.nonce() > DOUBT_IGNORED;
    pingAt = asksAgain || !isSettled(clock) ? now : pingAt;
  }

  /** Decides whether batches wait for a better answer. Returns the error that they must state. */
  private int weighDoubt(MeasuredClock clock, boolean isOverloaded, long now) {
    // An outage does not use up the wait for a better answer.
    if (doubt == Doubt.NONE || now - answeredAt > AWAITED_IN_GRAVE_DOUBT) {
      doubt = Doubt.AWAITING_BETTER;
      doubtSince = now;
    }
    // Nor does an overload. A link that was slow before it is not doubted anew.
    doubtSince = isOverloaded && doubt == Doubt.AWAITING_BETTER ? now : doubtSince;
    answeredAt = now;
    int error = clock.errorIfFrozen();
    boolean isGrave = error > DOUBT_STATED_MICROS_MAX;
    if (clock.doubtNanos() <= DOUBT_IGNORED) {
      doubt = Doubt.NONE;
    } else if (now - doubtSince >= (isGrave ? AWAITED_IN_GRAVE_DOUBT : BETTER_ANSWER_AWAITED)) {
      doubt = Doubt.STATED;
    }
    return doubt == Doubt.STATED ? Math.min(error, DOUBT_STATED_MICROS_MAX) : 0;
  }
}
