package io.causeline.recorder.launch;

import io.causeline.recorder.shipper.Shipper;

/** Whether the application is on its way out, so that its last records still need shipping. */
public final class Departure {
  private static final long SIGNAL_COUNTS_NANOS = Shipper.SIGNAL_SPREAD.multipliedBy(3).toNanos();

  private static volatile long signalledAt = System.nanoTime() - SIGNAL_COUNTS_NANOS;

  private Departure() {}

  /** Notes a signal to this JVM. A handler of its own may work for long before it exits. */
  public static void noteSignal() {
    signalledAt = System.nanoTime();
  }

  static boolean mayHaveBegun() {
    try {
      Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
      return System.nanoTime() - signalledAt < SIGNAL_COUNTS_NANOS;
    } catch (IllegalStateException shuttingDown) {
      return true;
    }
  }
}
