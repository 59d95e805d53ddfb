package io.causeline.monitor.checkpoint;

import io.causeline.engine.host.Timing;
import io.causeline.monitor.peer.ChainTip;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.wire.Keys;
import io.causeline.wire.Pages;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The chains on this monitor's disk. One thread uses it, and any may read the tips. */
final class Chains {
  private final ChainFiles files;
  private final Surroundings around;
  private final long cluster;
  private volatile List<ChainTip> tips = ChainTip.NONE_OF_ANY;
  private volatile @Nullable Long failedAt;

  private interface Change {
    void make() throws IOException;
  }

  Chains(ChainFiles files, Surroundings around, long cluster) {
    this.files = files;
    this.around = around;
    this.cluster = cluster;
    IntStream.range(0, Keys.PARTITIONS).forEach(this::links);
  }

  long cluster() {
    return cluster;
  }

  List<ChainTip> tips() {
    return tips;
  }

  ChainTip tip(int partition) {
    return tips.get(partition);
  }

  /** Whether the last write failed, and so lately that another is not worth trying. */
  boolean fails() {
    Long at = failedAt;
    return at != null && around.monotonic().getAsLong() - at < Timing.PROMISE / 2;
  }

  /** Reads a chain as far as it is intact, and makes that its tip. */
  List<ChainedCheckpoint> links(int partition) {
    List<ChainedCheckpoint> links = List.of();
    try {
      links = ChainedCheckpoint.decode(cluster, ChainTip.NONE, files.readAll(partition));
    } catch (IOException e) {
      warn("read", partition, e);
    }
    setTip(partition, links.isEmpty() ? ChainTip.NONE : links.get(links.size() - 1).tip());
    return links;
  }

  /** Empty if this monitor no longer has that part of that chain. */
  byte[] part(int partition, long chain, int offset, int length) {
    if (tip(partition).id() == chain && offset + (long) length <= tip(partition).length()) {
      try {
        return files.read(partition, offset, length);
      } catch (IOException e) {
        warn("read", partition, e);
        links(partition);
      }
    }
    return new byte[0];
  }

  /** Writes the bytes that end at {@code tip}: a new chain, or more of the present one. */
  boolean write(int partition, ChainTip tip, Pages bytes) {
    int offset = tip.length() - bytes.length();
    if (offset == 0) {
      return change(partition, tip, () -> files.replace(partition, bytes));
    }
    return tip(partition).id() == tip.id()
        && tip(partition).length() == offset
        && change(partition, tip, () -> files.append(partition, offset, bytes));
  }

  void delete(int partition) {
    change(partition, ChainTip.NONE, () -> files.deleteChain(partition));
  }

  private boolean change(int partition, ChainTip tip, Change change) {
    try {
      change.make();
      setTip(partition, tip);
      return true;
    } catch (IOException e) {
      failedAt = around.monotonic().getAsLong();
      warn("write", partition, e);
      return false;
    }
  }

  private void setTip(int partition, ChainTip tip) {
    List<ChainTip> changed = new ArrayList<>(tips);
    changed.set(partition, tip);
    tips = changed;
  }

  private void warn(String verb, int partition, IOException cause) {
    around
        .counters()
        .warn(
            Counters.Count.DISK_ERRORS,
            "cannot %s the checkpoint of partition %d: %s".formatted(verb, partition, cause));
  }
}
