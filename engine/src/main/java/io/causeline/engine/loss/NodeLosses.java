package io.causeline.engine.loss;

import io.causeline.engine.host.Timing;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.LossCause;
import io.causeline.wire.NodeRanges;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntPredicate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The times in which each node may have lost records. */
final class NodeLosses {
  /** Stands for any node at all. */
  static final int ANY = -1;

  /** Past so many, the nodes whose losses are oldest become {@link #ANY}. */
  private static final int NODES_MAX = 1024;

  /** A loss that is no older than this may be lasting, and would only be added again. */
  private static final long LASTING_MICROS = Timing.PROMISE;

  /** Earlier losses of a node are kept without their causes. */
  private static final int CAUSES_MAX = 8;

  /** {@code causes} has each by the time from which it holds. Their texts are not kept. */
  private record OfNode(int node, Intervals times, NavigableMap<Long, LossCause.Kind> causes) {}

  private final Hidden hides;
  final Intervals ofAll = new Intervals();
  private final Int2ObjectOpenHashMap<OfNode> byNode = new Int2ObjectOpenHashMap<>(0);

  /** All but the {@link #lasting}. */
  private final List<OfNode> all = new ArrayList<>();

  private boolean sorted = true;

  /** Their latest losses all go on to one time, which their own {@code times} may lack. */
  private final List<OfNode> lasting = new ArrayList<>(0);

  private NodeRanges lastingNodes = NodeRanges.NONE;
  private long lastingThrough;

  NodeLosses(Hidden hides) {
    this.hides = hides;
  }

  /** Returns false if the span only continues a loss of the same node. */
  boolean add(Loss loss) {
    boolean isNew = add(loss.node(), loss.from(), loss.to());
    NavigableMap<Long, LossCause.Kind> causes = of(loss.node()).causes;
    Map.Entry<Long, LossCause.Kind> before = causes.floorEntry(loss.from());
    if (loss.cause() != null && (before == null || before.getValue() != loss.cause().kind())) {
      causes.put(loss.from(), loss.cause().kind());
      if (causes.size() > CAUSES_MAX) {
        causes.pollFirstEntry();
      }
    }
    return isNew;
  }

  /** The latest loss of each of these nodes will grow with {@link #prolong}, and no other's. */
  void setLasting(NodeRanges nodes) {
    if (nodes.equals(lastingNodes)) {
      return;
    }
    lasting.forEach(this::times);
    all.addAll(lasting);
    lasting.clear();
    nodes.ids().mapToObj(this::of).forEach(lasting::add);
    all.removeIf(own -> nodes.contains(own.node));
    // Of losses that end together, the one that began last is the likeliest to blame.
    lasting.sort(Comparator.comparingLong(own -> -own.times.latestStart()));
    sorted = false;
    lastingNodes = nodes;
    lastingThrough = 0;
  }

  void prolong(long from, long to) {
    ofAll.add(from, to);
    lastingThrough = Math.max(lastingThrough, to);
  }

  private Intervals times(OfNode own) {
    if (own.times.latest() < lastingThrough && lastingNodes.contains(own.node)) {
      own.times.add(own.times.latest(), lastingThrough);
    }
    return own.times;
  }

  /** Whether one of the nodes with a loss in or after this time passes a test. */
  private boolean any(long from, Predicate<OfNode> test) {
    for (OfNode own : latestFirst()) {
      if (own.times.latest() < from) {
        break;
      } else if (test.test(own)) {
        return true;
      }
    }
    for (OfNode own : lasting) {
      if (times(own).latest() >= from && test.test(own)) {
        return true;
      }
    }
    return false;
  }

  private Loss lossOf(int node, Map.Entry<Long, Long> span) {
    Map.Entry<Long, LossCause.Kind> kind = of(node).causes.floorEntry(span.getValue());
    LossCause cause = kind == null ? null : LossCause.of(kind.getValue(), "");
    return new Loss(hides, node, "", span.getKey(), span.getValue(), cause);
  }

  boolean add(int node, long from, long to) {
    if (!byNode.containsKey(node)) {
      makeRoom(from);
    }
    ofAll.add(from, to);
    sorted = false;
    return times(of(node)).add(from, to);
  }

  private void makeRoom(long now) {
    for (int at = all.size() - 1; at >= 0 && all.size() + lasting.size() >= NODES_MAX; at--) {
      OfNode oldest = latestFirst().get(at);
      if (oldest.times.latest() > now - LASTING_MICROS) {
        break;
      } else if (oldest.node != ANY) {
        all.remove(at);
        byNode.remove(oldest.node);
        of(ANY).times.addAll(oldest.times);
      }
    }
  }

  private OfNode of(int node) {
    OfNode own = byNode.get(node);
    if (own == null) {
      own = new OfNode(node, new Intervals(), new TreeMap<>());
      byNode.put(node, own);
      all.add(own);
    }
    return own;
  }

  /** So that a question about recent times reads few. */
  private List<OfNode> latestFirst() {
    if (!sorted) {
      all.sort(Comparator.comparingLong(own -> -own.times.latest()));
      sorted = true;
    }
    return all;
  }

  interface LatestLoss {
    void accept(int node, long end);
  }

  void forEachLatest(LatestLoss each) {
    all.forEach(own -> each.accept(own.node, own.times.latest()));
    lasting.forEach(own -> each.accept(own.node, Math.max(own.times.latest(), lastingThrough)));
  }

  boolean names(int node) {
    return byNode.containsKey(node);
  }

  boolean isEmpty() {
    return byNode.isEmpty();
  }

  boolean overlaps(long from, long to, IntPredicate nodes) {
    return any(from, own -> own.times.overlaps(from, to) && nodes.test(own.node));
  }

  @Nullable Loss latest(long from, long to, BiPredicate<Integer, Long> nodeAndStart) {
    Loss latest = null;
    long after = from;
    for (List<OfNode> some : List.of(latestFirst(), lasting)) {
      for (OfNode own : some) {
        if (times(own).latest() < after) {
          break;
        }
        Map.Entry<Long, Long> span = own.times.lastBy(to);
        if (span != null
            && span.getValue() >= after
            && nodeAndStart.test(own.node, span.getKey())) {
          latest = lossOf(own.node, span);
          after = span.getValue() + 1;
        }
      }
    }
    return latest;
  }

  List<Loss> all(long from, long to) {
    List<Loss> losses = new ArrayList<>();
    for (Loss last : ofEach(from, to)) {
      Intervals times = of(last.node()).times;
      for (Map.Entry<Long, Long> span = times.lastBy(to);
          span != null && span.getValue() >= from;
          span = times.lastBy(span.getKey() - 1)) {
        losses.add(lossOf(last.node(), span));
      }
    }
    return losses;
  }

  List<Loss> ofEach(long from, long to) {
    List<Loss> losses = new ArrayList<>();
    any(
        from,
        own -> {
          Map.Entry<Long, Long> span = own.times.lastBy(to);
          if (span != null && span.getValue() >= from) {
            losses.add(lossOf(own.node, span));
          }
          return false;
        });
    return losses;
  }

  void write(ByteWriter out) {
    out.varint(byNode.size());
    for (OfNode own : Stream.concat(lasting.stream(), latestFirst().stream()).toList()) {
      times(own).write(out.signed(own.node));
      out.varint(own.causes.size());
      own.causes.forEach((from, kind) -> out.varint(from).varint(kind.ordinal()));
    }
  }

  void read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      OfNode own = of((int) in.signed());
      own.times.read(in);
      ofAll.addAll(own.times);
      for (int causes = in.count(); causes > 0; causes--) {
        own.causes.put(in.varint(), in.oneOf(LossCause.Kind.values()));
      }
    }
  }
}
