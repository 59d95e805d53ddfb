package io.causeline.recorder.shipper;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Keeps the sender at idle priority for as long as it keeps up there. A thread of usual priority
 * must make the calls. journal/decisions/giving-way.md has the trials.
 */
public final class Priority {
  /** A starting application takes every core, and so does many a burst for a while. */
  static final long HOLD_MIN = SECONDS.toNanos(5);

  static final long HOLD_MAX = SECONDS.toNanos(80);

  /** Each call returns whether it worked. */
  interface Scheduler {
    boolean lower();

    boolean raise();
  }

  private final Scheduler scheduler;
  private boolean low;
  private boolean ended;

  /** When the sender was lowered, or else when it was last behind. */
  private long since;

  /** How long it must keep up before it is lowered. Each try that soon fails doubles this. */
  private long hold = HOLD_MIN;

  public Priority(Scheduler scheduler, long now) {
    this.scheduler = scheduler;
    since = now;
  }

  public synchronized void adjust(long now, boolean behind) {
    if (low && (behind || ended)) {
      if (scheduler.raise()) {
        low = false;
        hold = now - since < hold ? Math.min(HOLD_MAX, 2 * hold) : HOLD_MIN;
        since = now;
      }
    } else if (behind) {
      since = now;
    } else if (!low && !ended && now - since >= hold) {
      low = scheduler.lower();
      since = now;
    }
  }

  public synchronized boolean isLow() {
    return low;
  }

  /** Raises the sender for good, since an exit waits for its last records only briefly. */
  public synchronized void end(long now) {
    ended = true;
    adjust(now, false);
  }
}
