package io.causeline.recorder;

/**
 * Gives the sender's core to an application thread that wakes on it. Linux would have that thread
 * wait until the sender sleeps, and Java cannot lower a thread's priority there. Only a sender with
 * time to spare gives way, and only for so long.
 */
final class Courtesy {
  private static final long RESTED_NANOS = 20_000_000;
  private static final long PATIENCE_NANOS = 10_000_000;

  private boolean patient;
  private long until;

  /** Called when the sender wakes from a sleep that began at this time. */
  void wokeUp(long sleptAt) {
    long now = System.nanoTime();
    patient = now - sleptAt >= RESTED_NANOS;
    until = now + PATIENCE_NANOS;
    giveWay();
  }

  @SuppressWarnings("ThreadPriorityCheck") // Nothing but latency depends on it.
  void giveWay() {
    if (patient && System.nanoTime() - until < 0) {
      Thread.yield();
    }
  }
}
