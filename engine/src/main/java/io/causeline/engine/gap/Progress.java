package io.causeline.engine.gap;

import io.causeline.engine.loss.ClockErrors;

/** How far the furthest of a monitor's partitions has come, and the clocks' error on the way. */
final class Progress {
  final ClockErrors clocks = new ClockErrors();
  private long reached;

  long reached() {
    return reached;
  }

  void reach(long time) {
    reached = Math.max(reached, time);
  }

  long skewSince(long time) {
    return clocks.skewSince(time);
  }
}
