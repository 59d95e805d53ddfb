package io.causeline.monitor.peer;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;

/**
 * How busy the busier half of a monitor's engine has lately been. Times are elapsed ones, so they
 * show a monitor that is cold, or that gets little of its processors.
 *
 * @param percent the part of the time for which it worked
 * @param need the percent that it would have taken just to keep pace with the present
 */
public record Load(int percent, int need) {
  public static final Load NONE = of(0);
  public static final long WINDOW_MICROS = 2_000_000;
  public static final int BUSY_PERCENT = 75;
  public static final int SATURATED_PERCENT = 90;

  /** Of a monitor that keeps pace. */
  public static Load of(int percent) {
    return new Load(percent, percent);
  }

  /** Whether it has no time to spare, and does not gain on the present by that. */
  public boolean isSaturated() {
    return percent >= SATURATED_PERCENT && need >= SATURATED_PERCENT;
  }

  void write(ByteWriter out) {
    out.varint(percent).varint(need);
  }

  static Load read(ByteReader in) {
    return new Load(in.count(), in.count());
  }
}
