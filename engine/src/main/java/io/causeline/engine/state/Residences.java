package io.causeline.engine.state;

import io.causeline.engine.protocol.Messages;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * The node on which each entity of a partition lives. It finds the entities that ever lived twice
 * at once, for which a hand-off that has expired cannot be taken on trust.
 */
public final class Residences {
  private static final int OVERLAPPED = -1;
  private static final int EDGE_WORDS = 3;

  private final Long2IntOpenHashMap nodes = new Long2IntOpenHashMap();
  private final LongArrayList changed = new LongArrayList();
  private boolean tracksChanges;

  /** Takes a slice's starts and stops: for each an actor, its record and its tick. */
  public void add(long[] edges, int end, IntToLongFunction endedAt) {
    int[] order = new int[end / EDGE_WORDS];
    Arrays.setAll(order, edge -> edge * EDGE_WORDS);
    IntArrays.unstableSort(
        order,
        (one, other) ->
            Stamp.clock(edges[one + 2]) != Stamp.clock(edges[other + 2])
                ? Long.compare(edges[one + 2], edges[other + 2])
                : Long.compare(edges[one + 1], edges[other + 1]));
    for (int at : order) {
      long actor = edges[at];
      int node = Stamp.node(edges[at + 1]);
      int known = nodes.get(actor);
      boolean elsewhere =
          known != 0
              && known != node
              && (known == OVERLAPPED || endedAt.applyAsLong(known) > Stamp.clock(edges[at + 2]));
      if (elsewhere || Stamp.index(edges[at + 2]) == RecordKind.START.ordinal()) {
        nodes.put(actor, elsewhere ? OVERLAPPED : node);
      } else {
        nodes.remove(actor);
      }
      if (tracksChanges) {
        changed.add(actor);
      }
    }
    tracksChanges &= changed.size() < 4L * nodes.size() + 100_000;
  }

  public boolean hasOverlapped(long actor) {
    return nodes.get(actor) == OVERLAPPED;
  }

  public boolean livesOn(long actor, int node) {
    return nodes.get(actor) == node;
  }

  public boolean tracksChanges() {
    return tracksChanges;
  }

  /** As {@link Rows#write}. */
  public void write(ByteWriter out, boolean whole, boolean saves) {
    long[] actors = whole ? nodes.keySet().toLongArray() : changed.toLongArray();
    out.varint(actors.length).words(actors, 0, actors.length);
    for (long actor : actors) {
      out.signed(nodes.get(actor));
    }
    if (saves) {
      changed.clear();
      tracksChanges = true;
    }
  }

  public void read(ByteReader in) {
    for (long actor : Messages.words(in)) {
      int node = (int) in.signed();
      if (node == 0) {
        nodes.remove(actor);
      } else {
        nodes.put(actor, node);
      }
    }
  }
}
