package io.causeline.wire;

/**
 * Why something was lost.
 *
 * @param peer the peer that a {@link Kind#PEER_WITHOUT_AGENT} names; otherwise empty
 * @param text for people, and never to branch on. The ids of gaps hash it, so a gap that is open in
 *     a ledger is continued only by the same text
 */
public record LossCause(Kind kind, String peer, String text) {
  /** The order is part of the wire format. */
  public enum Kind {
    /** An agent before 0.6.0 failed to record something, as the text says. */
    NOT_RECORDED,
    /** The node cannot be recorded exactly until it ends. */
    CANNOT_RECORD,
    RING_FULL,
    SWITCHED_OFF,
    /** The one loss that a node declares for the time before it joined. */
    RAN_UNHEARD,
    /** The node knows peers with no agent, and names one of them. */
    PEER_WITHOUT_AGENT,
    /** A node of 0.6.0 or earlier has left, and the peer that it named may run on. */
    PEER_LEFT_BEHIND,
    /** A monitor went on without a node's batches. They may still come. */
    DID_NOT_ARRIVE,
    CLOCK_WRONG,
    BATCH_UNREADABLE,
    /** A partition put a time aside for late checking. */
    SKIPPED,
    /** A partition had the events, and no longer has them. */
    FORGOTTEN,
    /** The JVM was killed, and its ring was shipped to the end. */
    KILLED,
    HOOK_FAILED,
    /** The JVM exited before all that had happened was recorded. */
    UNCLEAN_EXIT,
    /** An actor acted while its class or kind was not known. */
    KIND_UNKNOWN,
    /** A task or a Kafka record went a way that the agent does not follow. */
    NOT_FOLLOWED,
    /** It is not known how a step, a set-up or a write ended. */
    OUTCOME_LOST,
    /** A thread left a record that the agent's process could not use. */
    RECORD_UNUSABLE
  }

  public static final LossCause RING_FULL = of(Kind.RING_FULL, "the agent's ring was full");
  public static final LossCause SWITCHED_OFF = of(Kind.SWITCHED_OFF, "it was switched off");
  public static final LossCause RAN_UNHEARD =
      of(Kind.RAN_UNHEARD, "it ran before it reached a monitor");
  public static final LossCause RAN_ON =
      of(Kind.RAN_UNHEARD, "it ran on after it was declared gone");
  public static final LossCause PEER_LEFT_BEHIND =
      of(Kind.PEER_LEFT_BEHIND, "a node has left a peer with no agent behind");
  public static final LossCause DID_NOT_ARRIVE = of(Kind.DID_NOT_ARRIVE, "they did not arrive");
  public static final LossCause SKIPPED =
      of(Kind.SKIPPED, "checking fell so far behind that the log had dropped this time");

  public static final LossCause KILLED =
      of(Kind.KILLED, "it was killed, and only its last sends and receives are sure to be known");

  public static LossCause of(Kind kind, String text) {
    return new LossCause(kind, "", text);
  }

  public static LossCause peerWithoutAgent(String peer) {
    String text = "peer " + peer + " has no agent, or it or this node has not reached a monitor";
    return new LossCause(Kind.PEER_WITHOUT_AGENT, peer, text);
  }

  public void write(ByteWriter out) {
    out.varint(kind.ordinal()).text(peer).text(text);
  }

  public static LossCause read(ByteReader in) {
    return new LossCause(in.oneOf(Kind.values()), in.text(), in.text());
  }
}
