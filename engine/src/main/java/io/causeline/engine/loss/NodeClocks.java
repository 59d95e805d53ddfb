package io.causeline.engine.loss;

import io.causeline.engine.protocol.StatedErrors;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;

/**
 * The error of each node's clock. A batch's error includes how far other nodes' stamps have pushed
 * its clock. So two records are compared with their own two nodes' errors, whatever lies between.
 */
public final class NodeClocks {
  /** With more, the node whose large error is the oldest is forgotten. */
  private static final int NODES_MAX = 512;

  private final ClockErrors worst;
  private final ClockErrors usual = new ClockErrors();
  private final Int2ObjectLinkedOpenHashMap<ClockErrors> large =
      new Int2ObjectLinkedOpenHashMap<>(0);

  /** Up to this time any node may have had the worst error. */
  private long forgottenThrough = -1;

  NodeClocks(ClockErrors worst) {
    this.worst = worst;
  }

  /** Takes the errors of a slice that has no record after this time. */
  public void add(long time, StatedErrors stated) {
    worst.add(time, stated.worst());
    usual.add(time, stated.usual());
    for (StatedErrors.OfNode each : stated.large()) {
      ClockErrors own = large.getAndMoveToLast(each.node());
      if (own == null) {
        own = new ClockErrors();
        large.put(each.node(), own);
      }
      own.add(time, roundUp(each.error()));
    }
    while (large.size() > NODES_MAX) {
      forgetThrough(large.removeFirst().lastTime());
    }
  }

  void forgetThrough(long time) {
    forgottenThrough = Math.max(forgottenThrough, time);
  }

  /** Adds at most a quarter, so that an error which varies a little is kept only once. */
  private static int roundUp(int error) {
    return error | Math.max(0, Integer.highestOneBit(error) / 4 - 1);
  }

  /** As {@link #skewOfNodes}, for the nodes of two records. */
  public long skewBetween(long record, long other, long since) {
    return skewOfNodes(Stamp.node(record), Stamp.node(other), since);
  }

  /** How far apart two nodes' clocks can be, in simultaneous events from this time on. */
  public long skewOfNodes(int node, int other, long since) {
    long ofAny = worst.skewSince(since);
    return large.isEmpty() || since <= forgottenThrough
        ? ofAny
        : Math.min(ofAny, errorOf(node, since) + errorOf(other, since));
  }

  private long errorOf(int node, long since) {
    ClockErrors own = large.get(node);
    long error = usual.worstSince(since);
    return own == null || own.lastTime() < since ? error : Math.max(error, own.worstSince(since));
  }

  void write(ByteWriter out) {
    usual.write(out);
    out.signed(forgottenThrough).varint(large.size());
    large.int2ObjectEntrySet().forEach(each -> each.getValue().write(out.varint(each.getIntKey())));
  }

  void read(ByteReader in) {
    usual.read(in);
    forgottenThrough = in.signed();
    for (int left = in.count(); left > 0; left--) {
      large.computeIfAbsent(in.count(), unused -> new ClockErrors()).read(in);
    }
  }
}
