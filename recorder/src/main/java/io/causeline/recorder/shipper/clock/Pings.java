package io.causeline.recorder.shipper.clock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.causeline.recorder.shipper.spool.Batches;
import io.causeline.wire.Notice;
import io.causeline.wire.Slices;
import io.causeline.wire.protocol.AgentMessage;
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
 * one, since any later answer vouches for it as well. If none comes, it states what the answers
 * allow. See journal/decisions/times-bounded-from-both-sides.md.
 */
public final class Pings {
  private static final long PING_EVERY = MILLISECONDS.toNanos(250);
  private static final int QUICK_PINGS = 4;

  /** A busy machine's pings are often slower than its best by less than this. */
  private static final long DOUBT_IGNORED = MILLISECONDS.toNanos(50);

  /** A monitor that has caught up after a freeze is unsure of the time for a second. */
  private static final long BETTER_ANSWER_AWAITED = MILLISECONDS.toNanos(1100);

  /** A batch that states much more than this counts as lost, and had better be late. */
  private static final long GRAVE_DOUBT = MILLISECONDS.toNanos(400);

  private static final long AWAITED_IN_GRAVE_DOUBT = MILLISECONDS.toNanos(30_000);

  /** A ping on its way, and the number after the last batch that its answer confirms. */
  private record Sent(long nonce, long confirms) {}

  private final Batches spool;
  private final Deque<Sent> unanswered = new ArrayDeque<>();
  private StandstillWatch watch = new StandstillWatch();

  /** The number after the last batch whose ping is answered. */
  private long answeredFor;

  private long confirmed;

  /** No batch from this one on has left, so each can still be changed. */
  private long offered;

  private boolean inDoubt;
  private long inDoubtSince;
  private long mildSince;
  private boolean wantsOtherMonitor;
  private long connectedAt;
  private boolean holdsBack;
  private long pingAt;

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

  /** Whether this monitor's answers have been so slow that records would be lost by them. */
  public boolean wantsOtherMonitor() {
    return wantsOtherMonitor;
  }

  public boolean isWaiting() {
    return !unanswered.isEmpty();
  }

  public void connected(long now) {
    unanswered.clear();
    // An outage does not use up the wait for a better answer.
    inDoubtSince = wantsOtherMonitor ? inDoubtSince : now;
    mildSince = now;
    connectedAt = now;
    wantsOtherMonitor = false;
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
    pingAt = now + PING_EVERY;
    unanswered.addLast(new Sent(clock.localNanos(), spool.next()));
    return new AgentMessage.Ping(unanswered.getLast().nonce());
  }

  /**
   * The batches of a round share one ping and one write, which cost both ends more than the bytes
   * do. A node's first batch does not wait. See journal/decisions/batches-in-rounds.md.
   */
  private boolean waitsForNext(long batch) {
    return batch > 0
        && spool.next() - batch < Slices.IN_A_ROUND
        && Slices.endsWithinRound(spool.watermark());
  }

  public void answered(AgentMessage.Pong pong, MeasuredClock clock, long now) {
    long received = clock.localNanos();
    // The monitor's wait is no part of the round trip.
    long sent = pong.nonce() + Math.min(pong.heldMicros() * 1000, received - pong.nonce());
    int jump = clock.sample(sent, received, pong.time(), pong.error());
    jump = Math.max(jump, weighDoubt(clock, now));
    Notice.Standstill standstill =
        watch.sample(sent, received, pong.time(), pong.error(), clock.aheadMicros());
    int doubt = Math.max(jump, watch.disputedMicros(clock.aheadMicros()));
    if (doubt > 0) {
      spool.widenClockError(offered, doubt);
    }
    if (standstill != null) {
      spool.tell(offered, standstill);
    }
    Hindsight hindsight = clock.hindsight();
    if (hindsight != null) {
      spool.narrowClockError(hindsight);
    }
    while (!unanswered.isEmpty() && pong.nonce() - unanswered.getFirst().nonce() >= 0) {
      answeredFor = unanswered.removeFirst().confirms();
    }
    holdsBack = watch.isUndecided() || inDoubt;
    confirmed = holdsBack ? confirmed : answeredFor;
    // A monitor that read one ping late is running now, so this is the best time for the next.
    boolean asksAgain = inDoubt && unanswered.isEmpty() && received - pong.nonce() > DOUBT_IGNORED;
    pingAt = asksAgain || !isSettled(clock) ? now : pingAt;
  }

  /** Decides whether batches wait for a better answer. Returns the error that they must state. */
  private int weighDoubt(MeasuredClock clock, long now) {
    long doubt = clock.doubtNanos();
    inDoubtSince = inDoubt ? inDoubtSince : now;
    long waited = now - inDoubtSince;
    mildSince = inDoubt && doubt <= GRAVE_DOUBT ? mildSince : now;
    inDoubt =
        doubt > DOUBT_IGNORED
            && now - mildSince < BETTER_ANSWER_AWAITED
            && waited < AWAITED_IN_GRAVE_DOUBT;
    wantsOtherMonitor = inDoubt && Math.min(waited, now - connectedAt) >= BETTER_ANSWER_AWAITED;
    return doubt > DOUBT_IGNORED && !inDoubt ? clock.admitDoubt() : 0;
  }
}
