package io.causeline.monitor.checkpoint;

import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.Timing;
import io.causeline.monitor.peer.ChainTip;
import io.causeline.wire.Pages;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Whole checkpoints that the disk has refused. They wait on the heap until another monitor has
 * copied them. If they do not all fit, the partitions take turns.
 */
final class UnwrittenChains {
  /** A partition that has offered no checkpoint for this long has lost its turn. */
  private static final long TURN_MICROS = Timing.PROMISE;

  record Chain(int partition, ChainTip tip, Pages bytes) {}

  private final HeapPool.Share share;
  private final Map<Integer, Chain> held = new TreeMap<>();

  /** The partitions that found no room, in the order of their turns, and when each last tried. */
  private final Map<Integer, Long> waiting = new LinkedHashMap<>();

  UnwrittenChains(HeapPool.Share share) {
    this.share = share;
  }

  void offer(Chain chain, long now) {
    waiting.values().removeIf(at -> now - at > TURN_MICROS);
    long others =
        held.values().stream()
            .filter(it -> it.partition != chain.partition)
            .mapToLong(it -> it.bytes.length())
            .sum();
    // Partitions are of about one size, and room is left for those whose turn comes first.
    long ahead =
        held.containsKey(chain.partition)
            ? 0
            : waiting.keySet().stream().takeWhile(it -> it != chain.partition).count();
    if (others + ahead * chain.bytes.length() < share.roomWith(others)) {
      held.put(chain.partition, chain);
      waiting.remove(chain.partition);
    } else {
      waiting.put(chain.partition, now);
    }
    report();
  }

  @Nullable Chain get(int partition) {
    return held.get(partition);
  }

  void remove(int partition) {
    held.remove(partition);
    report();
  }

  private void report() {
    share.hold(held.values().stream().mapToLong(it -> it.bytes.length()).sum());
  }

  List<Chain> all() {
    return List.copyOf(held.values());
  }
}
