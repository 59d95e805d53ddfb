package io.causeline.recorder.ring;

/**
 * Gives the sender's core to an application thread that wakes on it. Linux would have that thread
 * wait until the sender sleeps, and Java cannot lower a thread's priority there. Only a sender with
 * time to spare yields, and only for so long.
 */
public final class Yielding {
  private static final long RESTED_NANOS = 20_000_000;
  private static final long PATIENCE_NANOS = 40_000_000;

  private long until = System.nanoTime();

  /** At idle priority Linux takes the core away by itself. */
  private volatile boolean isNeedless;

  public void setNeedless(boolean needless) {
    isNeedless = needless;
  }

  /**
   * Called when the sender wakes from a sleep that began at this time. The short sleep for a ping's
   * answer, which comes between making a batch and sending it, neither renews patience nor ends it.
   */
  public void wokeUp(long sleptAt) {
    long now = System.nanoTime();
    if (now - sleptAt >= RESTED_NANOS) {
      until = now + PATIENCE_NANOS;
    }
    yieldCore();
  }

  @SuppressWarnings("ThreadPriorityCheck") // Nothing but latency depends on it.
  public void yieldCore() {
    if (!isNeedless && System.nanoTime() - until < 0) {
      Thread.yield();
    }
  }
}
