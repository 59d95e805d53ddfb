package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The errors that the nodes state for their clocks in one slice, in microseconds.
 *
 * @param usual no node that is not among the {@code large} ones states more
 */
public record StatedErrors(int usual, List<OfNode> large) {
  public static final StatedErrors NONE = new StatedErrors(0, List.of());

  /** So small an error is not worth telling apart. */
  private static final int SMALL = 1_000;

  /** An error is large if it is over so many times that of the best quarter of the nodes. */
  private static final int LARGE_FACTOR = 4;

  /** One node's error. */
  public record OfNode(int node, int error) {}

  public static StatedErrors of(Int2IntMap byNode) {
    int[] sorted = byNode.values().intStream().sorted().toArray();
    if (sorted.length == 0) {
      return NONE;
    }
    int limit = Math.max(SMALL, LARGE_FACTOR * sorted[(sorted.length - 1) / 4]);
    return new StatedErrors(
        IntStream.of(sorted).filter(error -> error <= limit).max().orElseThrow(),
        byNode.int2IntEntrySet().stream()
            .filter(entry -> entry.getIntValue() > limit)
            .map(entry -> new OfNode(entry.getIntKey(), entry.getIntValue()))
            .toList());
  }

  public int worst() {
    int worst = usual;
    for (OfNode each : large) {
      worst = Math.max(worst, each.error);
    }
    return worst;
  }

  void write(ByteWriter out) {
    out.varint(usual).varint(large.size());
    large.forEach(each -> out.varint(each.node).varint(each.error));
  }

  static StatedErrors read(ByteReader in) {
    return new StatedErrors(in.count(), in.list(each -> new OfNode(each.count(), each.count())));
  }
}
