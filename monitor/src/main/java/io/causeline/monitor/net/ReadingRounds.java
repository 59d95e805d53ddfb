package io.causeline.monitor.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.SelectStrategy;
import io.netty.channel.SelectStrategyFactory;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets the threads that read sockets sleep until the next round, in place of waking for each frame.
 * A waking costs more than most frames do. See journal/reading-in-rounds.md.
 *
 * <p>Clocks are set by their quickest round trips, and a ping that waits for a round is a slow one.
 * So in each cycle the threads wake for each frame, for long enough to hear every agent and peer.
 */
final class ReadingRounds {
  static final long ROUND_NANOS = MILLISECONDS.toNanos(20);

  /** A busy agent pings, and a peer sends a heartbeat, every 100 ms. */
  static final long PROMPT_NANOS = MILLISECONDS.toNanos(100);

  /** An idle agent pings every 250 ms, which must not always miss the prompt part. */
  static final long CYCLE_NANOS = MILLISECONDS.toNanos(400);

  /** A handshake, a welcome and the first setting of a clock take a dozen round trips. */
  private static final long AFTER_CONNECTING_NANOS = MILLISECONDS.toNanos(500);

  private final long origin;
  private volatile boolean allowed;
  private volatile long promptUntil;

  ReadingRounds(long now) {
    origin = now;
    promptUntil = now;
  }

  void allow(boolean now) {
    allowed = now;
  }

  void connected(long now) {
    promptUntil = now + AFTER_CONNECTING_NANOS;
  }

  /** The time until the next multiple of a period, counted from where the rounds begin. */
  long nanosToNext(long period, long now) {
    return period - Math.floorMod(now - origin, period);
  }

  /** For how long a thread that has nothing to read may sleep; 0 if it must watch its sockets. */
  long sleepNanos(long now) {
    boolean prompt =
        !allowed
            || now - promptUntil < 0
            || Math.floorMod(now - origin, CYCLE_NANOS) < PROMPT_NANOS;
    return prompt ? 0 : nanosToNext(ROUND_NANOS, now);
  }

  /** For a thread whose rounds begin this much later. */
  SelectStrategyFactory strategy(long laterNanos) {
    SelectStrategy prompt = DefaultSelectStrategyFactory.INSTANCE.newSelectStrategy();
    return () ->
        (poll, hasTasks) -> {
          long sleep = hasTasks ? 0 : sleepNanos(System.nanoTime() - laterNanos);
          if (sleep == 0) {
            return prompt.calculateStrategy(poll, hasTasks);
          }
          int ready = poll.get();
          if (ready > 0) {
            return ready;
          }
          LockSupport.parkNanos(sleep);
          return poll.get();
        };
  }
}
