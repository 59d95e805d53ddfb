package io.causeline.engine.loss;

import io.causeline.engine.host.Timing;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntPredicate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The times in which each node may have lost records. */
final class NodeLosses {
  /** Stands for any node at all. */
  static final int ANY = -1;

  /** Past so many, the nodes whose losses are oldest become {@link #ANY}. */
  private static final int NODES_MAX = 1024;

  /** A loss that is no older than this may be lasting, and would only be added again. */
  private static final long LASTING_MICROS = Timing.PROMISE;

  private record OfNode(int node, Intervals times) {}

  private final Hidden hides;
  private final Intervals ofAll = new Intervals();
  private final Int2ObjectMap<OfNode> byNode = new Int2ObjectOpenHashMap<>(0);
  private final List<OfNode> all = new ArrayList<>();
  private boolean sorted = true;

  NodeLosses(Hidden hides) {
    this.hides = hides;
  }

  /** Returns false if the span only continues a loss of the same node. */
  boolean add(int node, long from, long to) {
    if (!byNode.containsKey(node)) {
      makeRoom(from);
    }
    ofAll.add(from, to);
    sorted = false;
    return of(node).add(from, to);
  }

  private void makeRoom(long now) {
    for (int at = all.size() - 1; at >= 0 && all.size() >= NODES_MAX; at--) {
      OfNode oldest = latestFirst().get(at);
      if (oldest.times.latest() > now - LASTING_MICROS) {
        break;
      } else if (oldest.node != ANY) {
        all.remove(at);
        byNode.remove(oldest.node);
        of(ANY).addAll(oldest.times);
      }
    }
  }

  private Intervals of(int node) {
    OfNode own = byNode.get(node);
    if (own == null) {
      own = new OfNode(node, new Intervals());
      byNode.put(node, own);
      all.add(own);
    }
    return own.times;
  }

  /** So that a question about recent times reads few. Each silent node adds to every slice. */
  private List<OfNode> latestFirst() {
    if (!sorted) {
      all.sort(Comparator.comparingLong(own -> -own.times.latest()));
      sorted = true;
    }
    return all;
  }

  boolean isEmpty() {
    return byNode.isEmpty();
  }

  boolean overlaps(long from, long to) {
    return ofAll.overlaps(from, to);
  }

  boolean overlaps(long from, long to, IntPredicate nodes) {
    for (OfNode own : latestFirst()) {
      if (own.times.latest() < from) {
        break;
      } else if (own.times.overlaps(from, to) && nodes.test(own.node)) {
        return true;
      }
    }
    return false;
  }

  @Nullable Loss latest(long from, long to, BiPredicate<Integer, Long> nodeAndStart) {
    Loss latest = null;
    long after = from;
    for (OfNode own : latestFirst()) {
      if (own.times.latest() < after) {
        break;
      }
      Map.Entry<Long, Long> span = own.times.lastBy(to);
      if (span != null && span.getValue() >= after && nodeAndStart.test(own.node, span.getKey())) {
        latest = Loss.ofNode(hides, own.node, span.getKey(), span.getValue());
        after = span.getValue() + 1;
      }
    }
    return latest;
  }

  boolean anyMatch(long from, long to, Predicate<Loss> test) {
    for (Loss last : ofEach(from, to)) {
      Intervals times = of(last.node());
      for (Map.Entry<Long, Long> span = times.lastBy(to);
          span != null && span.getValue() >= from;
          span = times.lastBy(span.getKey() - 1)) {
        if (test.test(Loss.ofNode(hides, last.node(), span.getKey(), span.getValue()))) {
          return true;
        }
      }
    }
    return false;
  }

  List<Loss> ofEach(long from, long to) {
    List<Loss> losses = new ArrayList<>();
    for (OfNode own : latestFirst()) {
      if (own.times.latest() < from) {
        break;
      }
      Map.Entry<Long, Long> span = own.times.lastBy(to);
      if (span != null && span.getValue() >= from) {
        losses.add(Loss.ofNode(hides, own.node, span.getKey(), span.getValue()));
      }
    }
    return losses;
  }

  void write(ByteWriter out) {
    out.varint(byNode.size());
    latestFirst().forEach(own -> own.times.write(out.signed(own.node)));
  }

  void read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      Intervals times = of((int) in.signed());
      times.read(in);
      ofAll.addAll(times);
    }
  }
}
