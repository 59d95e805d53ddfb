package io.causeline.workload;

import java.util.List;

/**
 * How hard and how long a run drives the system.
 *
 * @param rate messages a second in the whole system
 * @param seconds how long new flows are started; open ones finish afterwards
 * @param bugRate the share of flows with a planted bug; with 0, no rule is ever broken
 * @param bugs the bugs to plant, or none for the usual mix
 * @param rampSeconds how long the rate climbs before second 0
 */
public record Load(
    long rate,
    double seconds,
    double bugRate,
    List<Script> bugs,
    Burst burst,
    double rampSeconds,
    Hardships hardships) {
  /** The reference load's share of flows with a bug. */
  public static final double REFERENCE_BUG_RATE = 0.001;

  /** A stretch of the run in which the rate is multiplied. */
  public record Burst(double factor, double startSeconds, double lengthSeconds) {
    public static final Burst NONE = new Burst(1, 0, 0);
  }

  /** The share of the rate at which a ramp begins. */
  private static final double RAMP_START = 0.05;

  /** A load with no hardships. */
  public Load(
      long rate,
      double seconds,
      double bugRate,
      List<Script> bugs,
      Burst burst,
      double rampSeconds) {
    this(rate, seconds, bugRate, bugs, burst, rampSeconds, Hardships.NONE);
  }

  /** A load with no ramp either. */
  public Load(long rate, double seconds, double bugRate, List<Script> bugs, Burst burst) {
    this(rate, seconds, bugRate, bugs, burst, 0);
  }

  public Load {
    if (!(rampSeconds >= 0)) {
      throw new IllegalArgumentException("a ramp cannot be negative");
    }
    if (rate < 1 || !(seconds > 0)) {
      throw new IllegalArgumentException("the rate and the seconds must be above 0");
    }
    if (!(bugRate >= 0 && bugRate <= 1)) {
      throw new IllegalArgumentException("the bug rate must be between 0 and 1");
    }
    if (!(burst.factor() >= 1 && burst.startSeconds() >= 0 && burst.lengthSeconds() >= 0)) {
      throw new IllegalArgumentException(
          "a burst needs a factor of at least 1, and times of at least 0");
    }
  }

  public Load with(Hardships others) {
    return new Load(rate, seconds, bugRate, bugs, burst, rampSeconds, others);
  }

  /** Messages a second in the burst. */
  public double peakRate() {
    return rate * burst.factor();
  }

  /** How many messages are due by that second, which is negative during the ramp. */
  public double messagesBy(double elapsed) {
    double inBurst = Math.max(0, Math.min(burst.lengthSeconds(), elapsed - burst.startSeconds()));
    double inRamp = Math.max(0, rampSeconds + Math.min(0, elapsed));
    double ramp =
        inRamp == 0 ? 0 : inRamp * (RAMP_START + (1 - RAMP_START) * inRamp / rampSeconds / 2);
    return rate * (ramp + Math.max(0, elapsed) + inBurst * (burst.factor() - 1));
  }
}
