package io.causeline.recorder.shipper;

import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.shipper.link.Dialer;
import io.causeline.recorder.shipper.spool.Moment;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a finder knows of its monitors' history. An agent has that from its own welcome. A finder
 * with no node asks whenever one is disowned, since a restore may be the reason. An agent then
 * waits to see whether its own node is still known.
 */
final class KnownHistory {
  /** {@link DeadNodeSearch#ANY_CLUSTER} until it is known. */
  long cluster;

  @Nullable Moment recoveredAt;

  private final Supplier<RecorderConfig> config;
  private final Dialer dialer;

  /** The clusters of the nodes that were disowned since the monitors were last asked. */
  private final Set<Long> disowned = new HashSet<>();

  private final Set<Long> mayBeLost = new HashSet<>();
  private @Nullable LiveNode asker;

  KnownHistory(Supplier<RecorderConfig> config, Dialer dialer) {
    this.config = config;
    this.dialer = dialer;
  }

  void askAbout(long nodesCluster) {
    disowned.add(nodesCluster);
  }

  boolean isAsking() {
    return !disowned.isEmpty();
  }

  /** Whether an answer has shown that this may be a history that a recovery lost. */
  boolean mayHaveLost(long nodesCluster) {
    return mayBeLost.contains(nodesCluster);
  }

  void work() throws IOException {
    if (!isAsking()) {
      return;
    }
    LiveNode node = asker != null ? asker : StandIn.forFinder(config.get(), dialer);
    node.work(System.nanoTime());
    asker = node.hasEnded() ? null : node;
    if (node.hasEnded() && node.identity().node() != 0) {
      cluster = node.identity().cluster();
      recoveredAt = node.recoveredAt();
      if (recoveredAt != null) {
        mayBeLost.addAll(disowned);
      }
      mayBeLost.remove(cluster);
      disowned.clear();
    }
  }

  void end() {
    if (asker != null) {
      asker.end();
    }
  }
}
