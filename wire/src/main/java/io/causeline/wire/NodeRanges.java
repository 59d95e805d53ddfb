package io.causeline.wire;

import java.util.Arrays;
import java.util.stream.IntStream;

/** A set of nodes, as runs of consecutive ids. Nodes that start together make one run. */
public final class NodeRanges {
  public static final NodeRanges NONE = new NodeRanges(new int[0]);

  /** For each run its first id, and the one after its last. They rise strictly. */
  private final int[] bounds;

  private NodeRanges(int[] bounds) {
    this.bounds = bounds;
  }

  public static NodeRanges of(IntStream nodes) {
    int[] ids = nodes.sorted().toArray();
    IntStream.Builder bounds = IntStream.builder();
    for (int at = 0; at < ids.length; at++) {
      if (at == 0 || ids[at - 1] + 1 < ids[at]) {
        bounds.add(ids[at]);
      }
      if (at == ids.length - 1 || ids[at] + 1 < ids[at + 1]) {
        bounds.add(ids[at] + 1);
      }
    }
    return new NodeRanges(bounds.build().toArray());
  }

  public boolean isEmpty() {
    return bounds.length == 0;
  }

  public int runs() {
    return bounds.length / 2;
  }

  public int firstOf(int run) {
    return bounds[2 * run];
  }

  public int lastOf(int run) {
    return bounds[2 * run + 1] - 1;
  }

  public boolean contains(int node) {
    int found = Arrays.binarySearch(bounds, node);
    int boundsUpToIt = found >= 0 ? found + 1 : -found - 1;
    return boundsUpToIt % 2 == 1;
  }

  public IntStream ids() {
    return IntStream.range(0, runs())
        .flatMap(run -> IntStream.rangeClosed(firstOf(run), lastOf(run)));
  }

  public void write(ByteWriter out) {
    out.varint(runs());
    for (int at = 0; at < bounds.length; at++) {
      out.varint(bounds[at] - (at == 0 ? 0 : bounds[at - 1]));
    }
  }

  public static NodeRanges read(ByteReader in) {
    int runs = in.count();
    if (runs > in.remaining()) {
      throw new WireException("a node names more peers than its batch can hold");
    }
    int[] bounds = new int[2 * runs];
    for (int at = 0, before = 0; at < bounds.length; before = bounds[at++]) {
      bounds[at] = before + in.count();
      if (bounds[at] <= before || bounds[at] > Stamp.NODE_MAX + 1) {
        throw new WireException("a peer's id is out of range");
      }
    }
    return new NodeRanges(bounds);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof NodeRanges ranges && Arrays.equals(bounds, ranges.bounds);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bounds);
  }
}
