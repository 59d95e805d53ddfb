package io.causeline.monitor;

/** Adds up the time that some threads are busy, running tasks included. Any thread may call it. */
final class BusyTime {
  private int running;
  private long changedAtNanos;
  private long nanos;

  synchronized void begin() {
    settle();
    running++;
  }

  synchronized void end() {
    settle();
    running--;
  }

  synchronized long micros() {
    settle();
    return nanos / 1_000;
  }

  private void settle() {
    long now = System.nanoTime();
    nanos += running * (now - changedAtNanos);
    changedAtNanos = now;
  }
}
