package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntPredicate;

/** Sorts nodes into groups that no order passes between. A group is known by its lowest member. */
public final class Groups {
  /** Every node that has hosted an entity is tied to this, since a hand-off needs no message. */
  public static final int HOSTS = 0;

  private final Int2IntMap byNode = new Int2IntOpenHashMap(0);

  /** The lowest members of the groups that have others. */
  private final IntSet leaders = new IntOpenHashSet(0);

  public int of(int node) {
    return byNode.getOrDefault(node, node);
  }

  /** Returns false if the two were in one group already. */
  public boolean tie(int one, int other) {
    int kept = Math.min(of(one), of(other));
    int merged = Math.max(of(one), of(other));
    if (kept == merged) {
      return false;
    }
    if (leaders.remove(merged)) {
      byNode
          .int2IntEntrySet()
          .forEach(
              entry -> entry.setValue(entry.getIntValue() == merged ? kept : entry.getIntValue()));
    }
    byNode.put(merged, kept);
    leaders.add(kept);
    return true;
  }

  /** Forgets these nodes, and leaves the others tied. */
  public void drop(IntPredicate nodes) {
    byNode.keySet().removeIf(nodes);
    leaders.clear();
    leaders.addAll(byNode.values());
  }

  /** The nodes that are not the lowest of their group. */
  public IntSet followers() {
    return byNode.keySet();
  }

  public void write(ByteWriter out) {
    out.varint(byNode.size());
    byNode.int2IntEntrySet().forEach(it -> out.varint(it.getIntKey()).varint(it.getIntValue()));
  }

  public void read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      byNode.put(in.count(), in.count());
    }
    leaders.addAll(byNode.values());
  }
}
