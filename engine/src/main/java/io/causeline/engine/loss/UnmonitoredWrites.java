package io.causeline.engine.loss;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;

/**
 * The times until which something with no agent has written to a journal, each by the node whose
 * recovery has shown it.
 */
public final class UnmonitoredWrites {
  /** Stands for a node that is not known. */
  static final int ANY_NODE = 0;

  private static final int NODES_MAX = 256;

  private final Map<Integer, Long> byNode = new TreeMap<>();
  private long latest;

  /** A time of 0 is no write. */
  public void add(int node, long until) {
    if (until == 0) {
      return;
    }
    latest = Math.max(latest, until);
    byNode.merge(node, until, Math::max);
    if (byNode.size() > NODES_MAX) {
      long ofAny = byNode.getOrDefault(ANY_NODE, 0L);
      byNode.remove(ANY_NODE);
      var oldest = Collections.min(byNode.entrySet(), Map.Entry.comparingByValue());
      long folded = Math.max(ofAny, oldest.getValue());
      byNode.remove(oldest.getKey());
      byNode.put(ANY_NODE, folded);
    }
  }

  public void addAll(UnmonitoredWrites others) {
    others.forEach(this::add);
  }

  void forEach(BiConsumer<Integer, Long> nodeAndTime) {
    byNode.forEach(nodeAndTime);
  }

  /** 0 if there was none. */
  public long latest() {
    return latest;
  }

  /** The latest that these nodes have shown, or 0. */
  public long latestOf(IntPredicate nodes) {
    long found = 0;
    for (Map.Entry<Integer, Long> shown : byNode.entrySet()) {
      if (shown.getValue() > found && (shown.getKey() == ANY_NODE || nodes.test(shown.getKey()))) {
        found = shown.getValue();
      }
    }
    return found;
  }

  void write(ByteWriter out) {
    out.varint(byNode.size());
    forEach((node, until) -> out.varint(node).varint(until));
  }

  void read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      add(in.count(), in.varint());
    }
  }
}
