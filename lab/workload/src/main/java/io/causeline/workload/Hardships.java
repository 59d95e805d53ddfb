package io.causeline.workload;

/**
 * What makes a load harder to check than the reference load.
 *
 * @param awkward every hop waits 10 to 50 ms, 1% of the flows take over 200 hops, a third of the
 *     acks reach their release by messages with no key, and one node has a tenth of the traffic
 * @param oldAckSeconds a third of the trucks come at least this long after the ack; 0 for none
 * @param textIds whether the agents see {@link TextIds}
 * @param slowHops whether hops wait up to 400 ms, with a heavy tail
 */
public record Hardships(boolean awkward, double oldAckSeconds, boolean textIds, boolean slowHops) {
  public static final Hardships NONE = new Hardships(false, 0);

  public Hardships {
    if (!(oldAckSeconds >= 0)) {
      throw new IllegalArgumentException("the age of old acks cannot be negative");
    }
  }

  public Hardships(boolean awkward, double oldAckSeconds) {
    this(awkward, oldAckSeconds, false, false);
  }

  /** A tape is known by this text, so a hardship that is off must not change it. */
  @Override
  public String toString() {
    return "Hardships[awkward=%s, oldAckSeconds=%s%s%s]"
        .formatted(
            awkward, oldAckSeconds, textIds ? ", textIds" : "", slowHops ? ", slowHops" : "");
  }
}
