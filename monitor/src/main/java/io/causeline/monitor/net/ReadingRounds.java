package io.causeline.monitor.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.causeline.monitor.peer.Calm;
import io.causeline.wire.Slices;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets the sockets' threads sleep, in place of waking for each frame. Frames then share wakings,
 * reads and writes, which cost more than most frames do. See
 * journal/decisions/reading-in-rounds.md.
 *
 * <p>Monitors write to each other and read in rounds, which cluster time keeps in step. A clock can
 * be off unnoticed by as much as its readings are delayed. So nothing waits for a round at the
 * moment when all send their heartbeats, and agents never do.
 */
final class ReadingRounds {
  /**
   * It takes 0.1 to 0.2 s off a report's delay, and is off since it makes the sockets' threads a
   * fifth dearer. Set it where the delay matters more than processors. See
   * journal/decisions/reading-in-rounds.md.
   */
  private static final boolean WAKES_FOR_EACH_FRAME =
      Boolean.getBoolean("causeline.wakeForEachFrame");

  private static final long ROUND_NANOS = Calm.READING_ROUND_MICROS * 1_000;
  private static final long WRITTEN_AHEAD_NANOS = MILLISECONDS.toNanos(3);
  private static final long BULK_SLEEP_NANOS = MILLISECONDS.toNanos(2);
  private static final long SLICE_NANOS = Slices.MICROS * 1_000;
  private static final long AROUND_HEARTBEATS_NANOS = MILLISECONDS.toNanos(3);

  /** All agents ping as a slice ends, so a ping waits about this long behind the others anyway. */
  private static final long AGENTS_GATHER_NANOS = MILLISECONDS.toNanos(1);

  private static final SelectStrategy PROMPT =
      DefaultSelectStrategyFactory.INSTANCE.newSelectStrategy();

  private volatile boolean allowed;
  private volatile long socketFullAt = System.nanoTime() - ROUND_NANOS;
  private volatile long cutShortAt = System.nanoTime() - ROUND_NANOS;

  /** The peers' connections whose last read ended inside a frame. */
  private final Set<Object> cutShort = ConcurrentHashMap.newKeySet();

  /** A time at which heartbeats were due: in the middle of a slice, when agents are quiet. */
  private volatile long origin;

  void allow(boolean allowing, long clusterMicros, long now) {
    origin = now - clusterMicros * 1_000 + SLICE_NANOS / 2;
    allowed = allowing && !WAKES_FOR_EACH_FRAME;
  }

  /** Says that a peer's socket could not hold all. It would otherwise carry one buffer a round. */
  void moreFollows(long now) {
    socketFullAt = now;
  }

  /** Readers sleep only briefly while the rest of a frame is on its way. */
  void readEnded(Object connection, boolean insideFrame, long now) {
    if (insideFrame) {
      cutShort.add(connection);
      cutShortAt = now;
    } else {
      cutShort.remove(connection);
    }
  }

  /** A tick that has just run is not repeated because cluster time was set back a little. */
  long nanosToNextTick(long period, long now) {
    return period / 4 + nanosToNext(period, now + period / 4);
  }

  /** For how long a thread for peers may sleep; 0 if it must wake for each frame. */
  long sleepNanos(boolean writes, long now) {
    long untilPrompt = nanosToNext(SLICE_NANOS, now + AROUND_HEARTBEATS_NANOS);
    if (!allowed || untilPrompt > SLICE_NANOS - 2 * AROUND_HEARTBEATS_NANOS) {
      return 0;
    }
    long untilRound = nanosToNext(ROUND_NANOS, writes ? now + WRITTEN_AHEAD_NANOS : now);
    boolean inBulk =
        Math.abs(now - (writes ? socketFullAt : cutShortAt)) < ROUND_NANOS / 2
            && (writes || !cutShort.isEmpty());
    return Math.min(untilPrompt, inBulk ? BULK_SLEEP_NANOS : untilRound);
  }

  SelectStrategy forReading() {
    return (poll, hasTasks) -> await(sleepNanos(false, System.nanoTime()), poll, hasTasks);
  }

  SelectStrategy forWriting() {
    return (poll, hasTasks) -> await(sleepNanos(true, System.nanoTime()), poll, hasTasks);
  }

  /** The first frame after a lull wakes the thread, and those that follow it are gathered. */
  SelectStrategy forAgents() {
    return new SelectStrategy() {
      private boolean isLull;

      @Override
      public int calculateStrategy(IntSupplier poll, boolean hasTasks) throws Exception {
        int ready = await(allowed && !isLull ? AGENTS_GATHER_NANOS : 0, poll, hasTasks);
        isLull = ready == 0;
        return ready;
      }
    };
  }

  private static int await(long sleepNanos, IntSupplier poll, boolean hasTasks) throws Exception {
    if (hasTasks || sleepNanos == 0) {
      return PROMPT.calculateStrategy(poll, hasTasks);
    }
    int ready = poll.get();
    if (ready > 0) {
      return ready;
    }
    LockSupport.parkNanos(sleepNanos);
    return poll.get();
  }

  private long nanosToNext(long period, long now) {
    return period - Math.floorMod(now - origin, period);
  }
}
