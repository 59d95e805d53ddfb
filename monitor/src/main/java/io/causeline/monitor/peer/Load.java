package io.causeline.monitor.peer;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;

/**
 * How busy a monitor's engine has lately been, and how fast. Times are elapsed ones, so they show a
 * monitor that is cold, or that gets little of its processors.
 *
 * @param percent the part of the time for which its busier half worked, unless that is catching up
 * @param need the percent that this half would have taken just to keep pace with the present
 * @param isByLinking whether that half is the one for slices
 * @param linkingCost nanoseconds for a record
 * @param judgingCost nanoseconds for a millisecond of one partition
 */
public record Load(int percent, int need, boolean isByLinking, long linkingCost, long judgingCost) {
  public static final Load NONE = of(0);
  public static final long WINDOW_MICROS = 2_000_000;
  public static final int SATURATED_PERCENT = 90;

  /** Of a monitor that keeps pace, at a speed that is not known. */
  public static Load of(int percent) {
    return new Load(percent, percent, false, 0, 0);
  }

  public boolean isSaturated() {
    return percent >= SATURATED_PERCENT;
  }

  public long cost(boolean ofLinking) {
    return ofLinking ? linkingCost : judgingCost;
  }

  void write(ByteWriter out) {
    out.varint(percent).varint(need).int8(isByLinking ? 1 : 0);
    out.varint(linkingCost).varint(judgingCost);
  }

  static Load read(ByteReader in) {
    return new Load(in.count(), in.count(), in.int8() != 0, in.varint(), in.varint());
  }
}
