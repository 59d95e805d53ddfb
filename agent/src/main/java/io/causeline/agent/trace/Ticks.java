package io.causeline.agent.trace;

import io.causeline.recorder.base.OwnThreads;
import java.util.concurrent.atomic.AtomicBoolean;

/** Tells whether a second has passed, without reading the clock as each callback begins. */
public final class Ticks {
  private static final long TICK_MILLIS = 50;
  private static final long SECOND_NANOS = 1_000_000_000;

  /** When each of the latest ticks began. They span well over a second. */
  private static final long[] BEGUN_AT = new long[64];

  private static final AtomicBoolean STARTED = new AtomicBoolean();
  private static volatile int now;

  private Ticks() {}

  /** Starts counting, unless that is done. */
  public static void start() {
    if (STARTED.getAndSet(true)) {
      return;
    }
    OwnThreads.daemon(Ticks::count, "causeline-ticks").start();
  }

  public static int now() {
    return now;
  }

  /** A tick from over a second ago. */
  public static int longAgo() {
    return now - BEGUN_AT.length;
  }

  /** It counts from the tick's end, so it may say yes a tick late, but never early. */
  public static boolean isOverSecondSince(int tick) {
    int passed = now - tick;
    return passed > 0
        && (passed >= BEGUN_AT.length / 2
            || System.nanoTime() - BEGUN_AT[(tick + 1) & (BEGUN_AT.length - 1)] > SECOND_NANOS);
  }

  private static void count() {
    for (int next = 1; ; next++) {
      try {
        Thread.sleep(TICK_MILLIS);
      } catch (InterruptedException byTheApplication) {
        // An early tick does no harm.
      } catch (OutOfMemoryError theApplicationsTrouble) {
        // The next tick may find room.
      }
      BEGUN_AT[next & (BEGUN_AT.length - 1)] = System.nanoTime();
      now = next;
    }
  }
}
