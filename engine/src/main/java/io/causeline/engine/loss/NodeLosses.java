package io.causeline.engine.loss;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntPredicate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The times in which each node may have lost records. */
final class NodeLosses {
  /** Stands for any node at all. */
  static final int ANY = -1;

  /** Past so many, the nodes whose losses are oldest become {@link #ANY}. */
  private static final int NODES_MAX = 1024;

  private record OfNode(int node, Intervals times) {}

  private final Intervals ofAll = new Intervals();

  /** The latest loss comes first, so that a question about recent times reads few. */
  private final List<OfNode> byNode = new ArrayList<>();

  /** Returns false if the span only continues a loss of the same node. */
  boolean add(int node, long from, long to) {
    ofAll.add(from, to);
    boolean isNew = of(node).add(from, to);
    byNode.sort(Comparator.comparingLong(own -> -own.times.latest()));
    if (byNode.size() > NODES_MAX) {
      Intervals any = of(ANY);
      int last = byNode.size() - (byNode.get(byNode.size() - 1).node == ANY ? 2 : 1);
      any.addAll(byNode.remove(last).times);
      byNode.sort(Comparator.comparingLong(own -> -own.times.latest()));
    }
    return isNew;
  }

  private Intervals of(int node) {
    for (OfNode own : byNode) {
      if (own.node == node) {
        return own.times;
      }
    }
    OfNode own = new OfNode(node, new Intervals());
    byNode.add(own);
    return own.times;
  }

  boolean isEmpty() {
    return byNode.isEmpty();
  }

  boolean overlaps(long from, long to) {
    return ofAll.overlaps(from, to);
  }

  boolean overlaps(long from, long to, IntPredicate nodes) {
    for (int at = 0; at < byNode.size() && byNode.get(at).times.latest() >= from; at++) {
      if (byNode.get(at).times.overlaps(from, to) && nodes.test(byNode.get(at).node)) {
        return true;
      }
    }
    return false;
  }

  /** For each of these nodes, its losses that reach into a time, whole. */
  @Nullable Loss latest(long from, long to, BiPredicate<Integer, Long> nodeAndStart) {
    Loss latest = null;
    long after = from;
    for (int at = 0; at < byNode.size() && byNode.get(at).times.latest() >= after; at++) {
      OfNode own = byNode.get(at);
      Map.Entry<Long, Long> span = own.times.lastBy(to);
      if (span != null && span.getValue() >= after && nodeAndStart.test(own.node, span.getKey())) {
        latest = new Loss(own.node, span.getKey(), span.getValue());
        after = span.getValue() + 1;
      }
    }
    return latest;
  }

  void write(ByteWriter out) {
    out.varint(byNode.size());
    byNode.forEach(own -> own.times.write(out.signed(own.node)));
  }

  void read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      Intervals times = of((int) in.signed());
      times.read(in);
      ofAll.addAll(times);
    }
  }
}
