package io.causeline.engine;

import io.causeline.report.Findings;
import io.causeline.report.NodeState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns the batches of all nodes into reports and gaps. It does no I/O and reads no clock: time is
 * what watermarks and the roster say. One thread calls it. It starts with no partition.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class Engine {
  public Engine(EngineConfig config) {}

  /** Sets the rules that are on. Call it before the first batch that was read under them. */
  public void install(List<InstalledRule> rules) {
    throw new UnsupportedOperationException();
  }

  /**
   * Sets the nodes. No node that is missing here has a record at or before {@code rosterTime}, and
   * nothing later than that is judged. Cheap when {@code nodes} is the same list as last time.
   */
  public void roster(List<NodeState> nodes, long rosterTime) {
    throw new UnsupportedOperationException();
  }

  /**
   * Takes batches of nodes in the roster, each node's in order. Batches that were skipped, or that
   * cannot be read, become a loss, which lasts until the node's next epoch starts.
   */
  public void ingest(List<byte[]> batches) {
    throw new UnsupportedOperationException();
  }

  /** Judges what has become due, and says what the partitions that act have found. */
  public Findings advance() {
    throw new UnsupportedOperationException();
  }

  /**
   * Starts to hold a partition, standing by. The engine brings the snapshot up to date from its own
   * step log; whatever neither of them has is a loss.
   */
  public void adopt(int partition, byte @Nullable [] snapshot, long checkedThrough) {
    throw new UnsupportedOperationException();
  }

  /** Adopts every partition and acts for it, for an engine that works alone. */
  public void actForAll() {
    throw new UnsupportedOperationException();
  }

  public byte[] export(int partition) {
    throw new UnsupportedOperationException();
  }

  public void release(int partition) {
    throw new UnsupportedOperationException();
  }

  /** Keeps a partition's events and judges nothing. Call it again as the ledger's time moves on. */
  public void standBy(int partition, long checkedThrough) {
    throw new UnsupportedOperationException();
  }

  /** Judges everything in a partition that was settled after the last {@link #standBy} time. */
  public void act(int partition) {
    throw new UnsupportedOperationException();
  }

  /** While a partition is shed, its events are ignored, and if it acts its key range is a gap. */
  public void shed(int partition, boolean shed) {
    throw new UnsupportedOperationException();
  }

  /** The time through which this engine could vouch for a partition that it acts for. */
  public long progress() {
    throw new UnsupportedOperationException();
  }

  /** How many receives have been ingested. */
  public long messages() {
    throw new UnsupportedOperationException();
  }
}
