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
 * After a vague answer, which could hide a jump, it waits a while for a better one.
 */
public final class Pings {
  private static final long PING_EVERY = MILLISECONDS.toNanos(250);
  private static final int QUICK_PINGS = 4;

  /** A monitor that has caught up after a freeze gives vague answers for a second. */
  private static final long BETTER_ANSWER_AWAITED = MILLISECONDS.toNanos(1100);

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

  private boolean vague;
  private long vagueSince;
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
    int jump = clock.sample(pong.nonce(), received, pong.time(), pong.error());
    Notice.Standstill standstill =
        watch.sample(pong.nonce(), received, pong.time(), pong.error(), clock.aheadMicros());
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
    vagueSince = vague ? vagueSince : received;
    vague = clock.wasVague();
    holdsBack = watch.isUndecided() || (vague && received - vagueSince < BETTER_ANSWER_AWAITED);
    confirmed = holdsBack ? confirmed : answeredFor;
    pingAt = isSettled(clock) ? pingAt : now;
  }
}
