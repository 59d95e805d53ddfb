package io.causeline.engine.loss;

import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Outline;
import io.causeline.engine.protocol.Remark;
import io.causeline.wire.Notice;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where each shard is known to have lived. A node's word on this is true whichever partition reads
 * it, so a monitor keeps one table and no checkpoint holds it. The key owner's thread changes it,
 * and between changes any thread may read it.
 */
public final class ShardHomes {
  private static final int STAYS_PER_SHARD = 8;
  private static final int SHARDS_MAX = 100_000;

  private static final class Stay {
    final int node;
    final long from;

    /** While its node is heard without a break, it lasts through all that has been read. */
    long to = Long.MAX_VALUE;

    Stay(int node, long from) {
      this.node = node;
      this.from = from;
    }
  }

  /** By kind, by the count of its shards, and by shard. Two clusters may differ in the count. */
  private final Map<String, Int2ObjectMap<Long2ObjectMap<List<Stay>>>> stays = new HashMap<>();

  private final Int2ObjectMap<List<Stay>> lastingByNode = new Int2ObjectOpenHashMap<>();
  private int shards;
  private long lastSlice;

  /** Takes outlines in the order of their slices, and passes over those that it has gone beyond. */
  public void add(Outline outline) {
    Extent extent = outline.extent();
    if (extent.lastSlice() <= lastSlice) {
      return;
    } else if (extent.slice() > lastSlice + 1) {
      List.copyOf(lastingByNode.keySet()).forEach(this::endStays);
    }
    for (Remark remark : outline.remarks()) {
      if (remark.kind() == Remark.Kind.TIES_SAID) {
        endStays(remark.node());
      } else if (remark.kind() == Remark.Kind.SHARDS) {
        addStays(remark);
      }
    }
    extent.lacking().forEach(this::endStays);
    lastSlice = extent.lastSlice();
  }

  private void endStays(int node) {
    List<Stay> lasting = lastingByNode.remove(node);
    if (lasting != null) {
      lasting.forEach(stay -> stay.to = Slices.lastMicro(lastSlice));
    }
  }

  private void addStays(Remark said) {
    if (shards >= SHARDS_MAX) {
      // Nodes say again what still holds.
      stays.clear();
      shards = 0;
    }
    Long2ObjectMap<List<Stay>> byShard =
        stays
            .computeIfAbsent(said.subject(), unused -> new Int2ObjectOpenHashMap<>())
            .computeIfAbsent((int) said.number(), unused -> new Long2ObjectOpenHashMap<>());
    for (int at = 0; at + 1 < said.key().size(); at += 2) {
      long shard = (Long) Objects.requireNonNull(said.key().get(at));
      long since = (Long) Objects.requireNonNull(said.key().get(at + 1));
      List<Stay> known = byShard.computeIfAbsent(shard, unused -> new ArrayList<>(1));
      shards += known.isEmpty() ? 1 : 0;
      known.removeIf(stay -> stay.node == said.node() && stay.from == since);
      if (known.size() == STAYS_PER_SHARD) {
        known.remove(0);
      }
      Stay stay = new Stay(said.node(), since);
      known.add(stay);
      lastingByNode.computeIfAbsent(said.node(), unused -> new ArrayList<>()).add(stay);
    }
  }

  /**
   * Whether an entity's shard lived on another node from {@code from} to {@code to}, and is not
   * known to have lived on the lost one then, or in the {@code linger} before.
   */
  public boolean livedElsewhere(
      String kind, @Nullable Object id, long from, long to, long linger, int lost) {
    Int2ObjectMap<Long2ObjectMap<List<Stay>>> byCount = stays.get(kind);
    // A hash, or a long text that was cut short, is not the id that the shard was chosen by.
    boolean isPlain =
        id instanceof Long
            || (id instanceof String text && !text.startsWith("#") && !text.contains("…"));
    if (byCount == null || byCount.size() > 1 || !isPlain || to > Slices.lastMicro(lastSlice)) {
      return false;
    }
    int count = byCount.keySet().intIterator().nextInt();
    List<Stay> known =
        byCount.get(count).getOrDefault(Notice.Shards.of(String.valueOf(id), count), List.of());
    return known.stream().anyMatch(stay -> stay.from <= from && stay.to >= to)
        && known.stream()
            .noneMatch(stay -> stay.node == lost && stay.from <= to && stay.to >= from - linger);
  }
}
