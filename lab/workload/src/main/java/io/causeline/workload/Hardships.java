package io.causeline.workload;

/**
 * What makes a load harder to check than the reference load.
 *
 * @param awkward every hop waits 10 to 50 ms, 1% of the flows take over 200 hops, a third of the
 *     acks reach their release by messages with no key, and one node has a tenth of the traffic
 * @param oldAckSeconds a third of the trucks come at least this long after the ack; 0 for none
 */
public record Hardships(boolean awkward, double oldAckSeconds) {
  public static final Hardships NONE = new Hardships(false, 0);

  public Hardships {
    if (!(oldAckSeconds >= 0)) {
      throw new IllegalArgumentException("the age of old acks cannot be negative");
    }
  }
}
