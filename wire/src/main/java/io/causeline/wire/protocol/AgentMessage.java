package io.causeline.wire.protocol;

import io.causeline.wire.Deploy;
import io.causeline.wire.Slices;
import java.util.List;

/**
 * A message between an agent and the monitor that is its intake. {@link AgentMessages} has the
 * encoding.
 *
 * <p>The agent opens with {@link Hello}. The monitor answers {@link Refused} and closes, or {@link
 * Welcome} followed by {@link Plan}. From then on the agent sends batches in order, and pings. It
 * moves to another monitor when it hears nothing, or no new {@link Ack}, for about 1.5 s. Times are
 * microseconds of cluster time.
 */
public sealed interface AgentMessage {

  /**
   * Registers a node, or resumes one.
   *
   * @param token random, and fixed for the node's life. Registering a token again gives the same
   *     node, and a node can be resumed only with its token
   * @param cluster from an earlier {@link Welcome}, else 0
   * @param node from an earlier {@link Welcome}, else 0
   * @param oldestBatch the first batch that the agent can still send
   * @param keyPrint the fingerprint of the agent's hash key; 0 if it has none
   * @param micros for a new node, {@link #unheardMicros}; for one that resumes, its {@link #time}
   * @param planVersion the latest that the node has recorded under; 0 if there is none
   * @param earlierToken that of the node whose place a new one takes; 0 if there is none
   * @param origin the text of a new node's {@link io.causeline.wire.Origin}, or empty
   * @param planAppliedAt as in its latest {@link io.causeline.wire.DatedPlan}; 0 if it is not known
   * @param bringsRemains whether the node is dead, and the caller has batches that it left
   * @param deploy what a new node is
   */
  record Hello(
      String name,
      long token,
      long cluster,
      int node,
      long oldestBatch,
      long keyPrint,
      long micros,
      int planVersion,
      long earlierToken,
      String origin,
      long planAppliedAt,
      boolean bringsRemains,
      Deploy deploy)
      implements AgentMessage {
    public Hello(
        String name,
        long token,
        long cluster,
        int node,
        long oldestBatch,
        long keyPrint,
        long micros,
        int planVersion,
        long earlierToken) {
      this(
          name,
          token,
          cluster,
          node,
          oldestBatch,
          keyPrint,
          micros,
          planVersion,
          earlierToken,
          "",
          0,
          false,
          Deploy.UNKNOWN);
    }

    /** For how long a new node's events may have gone unrecorded. */
    public long unheardMicros() {
      return node == 0 ? micros : 0;
    }

    /** The time by the agent's own count. It lies decades back if the agent has none. */
    public long time() {
      return node == 0 ? 0 : micros;
    }
  }

  /**
   * Accepts a node.
   *
   * @param cluster random and not 0; tells this cluster of monitors from any other
   * @param lostThrough the end of the time that a recovery of the monitors lost, which is a gap
   *     already; 0 if there is none
   * @param nextBatch the first batch that this monitor lacks. An agent that no longer has it starts
   *     at a later one
   * @param monitors every monitor's {@code host:port} for agents, in the same order on each
   */
  record Welcome(
      long cluster,
      int node,
      long joinedAt,
      long lostThrough,
      long nextBatch,
      List<String> monitors)
      implements AgentMessage {}

  /** Says that the monitors have changed since the {@link Welcome}. */
  record Members(List<String> monitors) implements AgentMessage {}

  /** Says which sends to give their lines, as {@link io.causeline.wire.ForkedSend} encodes them. */
  record Forks(byte[] sends) implements AgentMessage {}

  /** Turns an agent away, at any time. The monitor then closes the connection. */
  record Refused(Reason reason, String detail) implements AgentMessage {}

  /** Why an agent is turned away, which tells it what to do next. */
  enum Reason {
    /** Not now, or not here: the agent tries another monitor. */
    UNAVAILABLE,
    /** Another cluster's node, or one that has ended: the agent registers as a new node. */
    UNKNOWN_NODE,
    /** A wrong version, credential or frame: the agent logs the detail and keeps trying. */
    REJECTED
  }

  /**
   * What to record. Follows {@link Welcome}, and comes again with each change.
   *
   * @param plan an encoded capture plan
   * @param off whether the operator has switched this node off
   * @param keyPrint the fingerprint of the only key that may hash values under this plan
   */
  record Plan(byte[] plan, boolean off, long keyPrint) implements AgentMessage {}

  /** One encoded batch. */
  record Batch(byte[] bytes) implements AgentMessage {}

  /** One encoded sighting, for the catalog. The agent repeats them all on each connection. */
  record Seen(byte[] sighting) implements AgentMessage {}

  /** Three monitors hold all that they will get of the batches up to and including this one. */
  record Ack(long batch) implements AgentMessage {}

  /**
   * Asks the agent to go back. It sends again from this batch, or from its oldest if that is later:
   * batches that an agent skips are lost for good. Batches already on their way still arrive first.
   */
  record Resend(long fromBatch) implements AgentMessage {}

  /** Asks for the time. {@code nonce} means nothing to the monitor. */
  record Ping(long nonce) implements AgentMessage {}

  /**
   * Answers a ping with a time that most monitors have confirmed since it came, and that time's
   * error bound.
   *
   * @param heldMicros from the ping's arrival to the reading of that time
   */
  record Pong(long nonce, long time, long error, long heldMicros, Busyness busyness)
      implements AgentMessage {
    /** An answer that is given at once. */
    public Pong(long nonce, long time, long error) {
      this(nonce, time, error, 0, Busyness.USUAL);
    }
  }

  /** How busy the monitors are. Agents of 0.8.0 take all but the first for the second. */
  enum Busyness {
    USUAL,
    /** Batches may wait for {@link Slices#IN_A_LONG_ROUND a long round}. */
    CALM,
    /** They answer late by their own fault, and have no use for further batches yet. */
    OVERLOADED
  }

  /**
   * Ends a node, after its last batch. The monitor stores the fact and closes the connection.
   *
   * @param clean true if the node exited and nothing is missing after {@code lastBatch}; false if
   *     it was killed and this is all that its disk held
   * @param time if clean, the last watermark; else a time by which the node had stopped
   */
  record Goodbye(long lastBatch, boolean clean, long time) implements AgentMessage {}
}
