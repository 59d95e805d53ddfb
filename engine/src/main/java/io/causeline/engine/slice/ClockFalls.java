package io.causeline.engine.slice;

import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Messages;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks for an entity whose new incarnation starts with a lower clock than the old one stopped
 * with. Only there can the clock fall along a path. Where there is none, an event with a lower
 * clock cannot come after another, and no search need be widened by the clocks' error.
 *
 * <p>A slice answers for the pairs that lie in it, or in it and an earlier one.
 */
final class ClockFalls {
  /** An earlier slice's answer. */
  enum Finding {
    POSSIBLE,
    NONE_HERE,
    NONE_HERE_OR_EARLIER
  }

  private static final int EDGE_WORDS = 3;

  /** The slices' own errors vary, so the search allows for half as much again. */
  private static final int ERRORS_ALLOWED = 3;

  /** All the slice's starts and stops of entities: actor, record and tick. */
  private final long[] edges;

  private final RecordIndex byActor;

  /** Those that may pair with one of an earlier slice. */
  private final LongArrayList early = new LongArrayList();

  private final Extent extent;
  private final boolean showsAllStops;
  private final long skewAllowed;
  private final long from;
  private Finding finding;

  ClockFalls(Extent extent, boolean whole, int clockError, Records records, IntList positions) {
    this.extent = extent;
    edges = new long[EDGE_WORDS * positions.size()];
    long[] actors = new long[positions.size()];
    for (int at = 0; at < actors.length; at++) {
      int position = positions.getInt(at);
      actors[at] = records.actor(position);
      edges[EDGE_WORDS * at] = actors[at];
      edges[EDGE_WORDS * at + 1] = records.id(position);
      edges[EDGE_WORDS * at + 2] =
          Stamp.tick(records.clock(position), records.kind(position).ordinal());
    }
    byActor =
        new RecordIndex(
            actors, IntStream.range(0, actors.length).toArray(), actors.length, actors.length);
    // The entities of a node that exits may end with no record of it.
    showsAllStops =
        whole && Stream.of(records.table.pieces).noneMatch(piece -> piece.header().last());
    skewAllowed = ERRORS_ALLOWED * (long) clockError + 1_000;
    from = Slices.firstMicro(extent.slice()) - skewAllowed;
    for (int at = 0; at < edges.length && extent.latestEarlier() >= from; at += EDGE_WORDS) {
      if (Stamp.clock(edges[at + 2]) <= extent.latestEarlier() + skewAllowed) {
        early.addElements(early.size(), edges, at, EDGE_WORDS);
      }
    }
    finding =
        !showsAllStops || pairsWithAny(edges)
            ? Finding.POSSIBLE
            : early.isEmpty() ? Finding.NONE_HERE_OR_EARLIER : Finding.NONE_HERE;
  }

  long heapBytes() {
    return byActor.heapBytes() + (long) Long.BYTES * (edges.length + early.size());
  }

  private boolean pairsWithAny(long[] others) {
    IntArrayList found = new IntArrayList();
    for (int other = 0; other + EDGE_WORDS <= others.length; other += EDGE_WORDS) {
      found.clear();
      byActor.find(others[other], found);
      for (int at = 0; at < found.size(); at++) {
        int own = EDGE_WORDS * found.getInt(at);
        if (falls(edges, own, others, other) || falls(others, other, edges, own)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean falls(long[] stops, int stop, long[] starts, int start) {
    return stops[stop] == starts[start]
        && Stamp.index(stops[stop + 2]) == RecordKind.STOP.ordinal()
        && Stamp.index(starts[start + 2]) == RecordKind.START.ordinal()
        && Stamp.clock(starts[start + 2]) < Stamp.clock(stops[stop + 2])
        && (Stamp.node(stops[stop + 1]) != Stamp.node(starts[start + 1])
            || stops[stop + 1] < starts[start + 1]);
  }

  /** How many starts and stops must still be put to an earlier slice. */
  int size() {
    return finding == Finding.NONE_HERE ? early.size() / EDGE_WORDS : 0;
  }

  /** No clock falls, unless two clocks can be further apart than this. It is -1 if one may. */
  long noneWithin() {
    return finding == Finding.NONE_HERE_OR_EARLIER ? skewAllowed : -1;
  }

  void writeRequest(ByteWriter out) {
    int words = size() * EDGE_WORDS;
    out.signed(from).varint(words).words(early.elements(), 0, words);
  }

  void take(Finding earlier) {
    finding = finding == Finding.NONE_HERE ? earlier : finding;
  }

  /** What a later slice's owner has asked. */
  static final class Asked {
    private final long from;
    private final long[] edges;

    Asked(ByteReader in) {
      from = in.signed();
      edges = Messages.words(in);
    }

    Finding answer(@Nullable ClockFalls earlier) {
      if (earlier == null || !earlier.showsAllStops || earlier.pairsWithAny(edges)) {
        return Finding.POSSIBLE;
      }
      return earlier.extent.latestEarlier() < from
          ? Finding.NONE_HERE_OR_EARLIER
          : Finding.NONE_HERE;
    }
  }
}
