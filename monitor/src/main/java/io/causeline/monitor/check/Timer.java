package io.causeline.monitor.check;

import java.util.stream.Stream;

/** Measures how long a condition has held without a break. */
final class Timer {
  private boolean running;
  private long since;

  static Timer[] array(int length) {
    return Stream.generate(Timer::new).limit(length).toArray(Timer[]::new);
  }

  /** Takes the condition's present value. Returns -1 if it is false. */
  long heldFor(boolean condition, long now) {
    if (condition && !running) {
      since = now;
    }
    running = condition;
    return condition ? now - since : -1;
  }
}
