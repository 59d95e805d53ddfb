package io.causeline.monitor.checkpoint;

import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.Timing;
import io.causeline.monitor.peer.ChainTip;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Keys;
import io.causeline.wire.Pages;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * This monitor's chains: on its disk, or on the heap while that fails. One thread uses it, and any
 * may read the tips.
 */
final class Chains {
  private final ChainFiles files;
  private final Surroundings around;
  private final long cluster;
  private final UnwrittenChains unwritten;
  private final List<ChainTip> onDisk = new ArrayList<>(ChainTip.NONE_OF_ANY);
  private volatile boolean hasUnwritten;
  private volatile List<ChainTip> tips = ChainTip.NONE_OF_ANY;
  private volatile @Nullable Long failedAt;

  private interface Change {
    void make() throws IOException;
  }

  Chains(ChainFiles files, Surroundings around, long cluster, HeapPool.Share heap) {
    unwritten = new UnwrittenChains(heap);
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

  /** While it does, its chains count as no copies. */
  boolean fails() {
    return hasUnwritten || hasJustFailed();
  }

  /** Whether a write failed so lately that another is not worth trying. */
  private boolean hasJustFailed() {
    Long at = failedAt;
    return at != null && around.monotonic().getAsLong() - at < Timing.PROMISE / 2;
  }

  /** Reads a chain as far as it is intact, and makes that its tip. */
  List<ChainedCheckpoint> links(int partition) {
    UnwrittenChains.Chain held = unwritten.get(partition);
    if (held != null) {
      return ChainedCheckpoint.decode(cluster, ChainTip.NONE, held.bytes());
    }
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
      UnwrittenChains.Chain held = unwritten.get(partition);
      if (held != null) {
        ByteReader in = new ByteReader(held.bytes());
        in.skip(offset);
        return in.pages(length).toArray();
      }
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
    return onDisk.get(partition).id() == tip.id()
        && onDisk.get(partition).length() == offset
        && change(partition, tip, () -> files.append(partition, offset, bytes));
  }

  /** Lets the other monitors copy a new chain that could not be written. */
  void keepOnHeap(int partition, ChainTip tip, Pages bytes) {
    unwritten.offer(
        new UnwrittenChains.Chain(partition, tip, bytes), around.monotonic().getAsLong());
    publishTips();
  }

  /** Frees the heap of the chains that a peer has, or that the disk takes by now. */
  void freeHeap(List<Peers.Peer> live) {
    for (UnwrittenChains.Chain held : unwritten.all()) {
      if (live.stream().anyMatch(peer -> !held.tip().isLaterThan(peer.chain(held.partition())))) {
        unwritten.remove(held.partition());
        publishTips();
      } else if (!hasJustFailed()) {
        write(held.partition(), held.tip(), held.bytes());
      }
    }
  }

  void delete(int partition) {
    change(partition, ChainTip.NONE, () -> files.deleteChain(partition));
  }

  private boolean change(int partition, ChainTip tip, Change change) {
    try {
      change.make();
      unwritten.remove(partition);
      setTip(partition, tip);
      return true;
    } catch (IOException e) {
      failedAt = around.monotonic().getAsLong();
      warn("write", partition, e);
      return false;
    }
  }

  private void setTip(int partition, ChainTip tip) {
    onDisk.set(partition, tip);
    publishTips();
  }

  private void publishTips() {
    List<ChainTip> latest = new ArrayList<>(onDisk);
    List<UnwrittenChains.Chain> held = unwritten.all();
    held.forEach(chain -> latest.set(chain.partition(), chain.tip()));
    tips = latest;
    hasUnwritten = !held.isEmpty();
  }

  private void warn(String verb, int partition, IOException cause) {
    around
        .counters()
        .warn(
            Counters.Count.DISK_ERRORS,
            "cannot %s the checkpoint of partition %d: %s".formatted(verb, partition, cause));
  }
}
