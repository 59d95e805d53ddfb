package io.causeline.monitor.peer;

import java.util.List;
import java.util.Map;

/** What monitors tell each other outside the ledger. Any message may be lost. */
public sealed interface PeerMessage {

  /**
   * Sent to every peer ten times a second.
   *
   * @param nextBatches by node, the first batch that the sender has not settled
   * @param agents the nodes that are connected to the sender
   * @param counters for the status page
   */
  record Heartbeat(
      Timing timing,
      Map<Integer, Long> nextBatches,
      Standing standing,
      List<Integer> agents,
      Map<String, Long> counters)
      implements PeerMessage {}

  /**
   * Shows that a link works both ways, and measures the sender's clock.
   *
   * @param sentAt on the sender's monotonic clock
   * @param echo the latest {@code sentAt} that the sender had from the receiver, plus the time for
   *     which it has had it; {@link #NO_ECHO} if there is none
   * @param heldFor that time
   * @param time cluster time, or 0 if the sender does not know it
   * @param wallClock the sender's, for a cluster in which no monitor knows the time
   */
  record Timing(long sentAt, long echo, long heldFor, long time, long error, long wallClock) {
    public static final long NO_ECHO = Long.MIN_VALUE;
  }

  /** One raw batch, relayed or fetched. */
  record Batch(byte[] bytes) implements PeerMessage {}

  /** Asks for a node's batches in {@code from..to-1}, leaving out those that are too old. */
  record Fetch(int node, long from, long to, long notBefore) implements PeerMessage {}

  /**
   * Ends the answer to a fetch. It says outright what the sender lacks, since a batch that did not
   * arrive may just have been dropped on the way.
   *
   * @param firstSent the sender has nothing in {@code from..firstSent-1}
   */
  record Served(int node, long from, long firstSent) implements PeerMessage {}

  /** Asks for a part of a partition's snapshot. Offset 0 has a new one made. */
  record SnapshotWanted(int partition, long request, int offset) implements PeerMessage {}

  /** A part of a snapshot of {@code length} bytes. */
  record SnapshotPart(int partition, long request, int offset, int length, byte[] bytes)
      implements PeerMessage {}
}
