package io.causeline.engine.slice;

import io.causeline.engine.host.Timing;
import io.causeline.engine.pieces.PieceIndex;
import io.causeline.engine.pieces.Sealed;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Messages;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks for an entity whose new incarnation starts with a lower clock than the old one stopped
 * with, or a recovery with a lower clock than its write. Only there can the clock fall along a
 * path. Where there is none, an event with a lower clock cannot come after another, and no search
 * need be widened by the clocks' error.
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

  /** The slices' own errors vary, so the search allows for half as much again. */
  private static final int ERRORS_ALLOWED = 3;

  /** Small errors vary manyfold. This much reaches no further back than the slice before. */
  private static final long SKEW_ALLOWED_MIN = Slices.MICROS / 2;

  private static final int SLICES_WITH_ERRORS = 8;

  /** All the slice's starts and stops of entities, and its journal marks, as {@link Edges}. */
  private final long[] edges;

  private final RecordIndex byActor;

  /** Those that may pair with one of an earlier slice. */
  private final LongArrayList early = new LongArrayList();

  private final Extent extent;
  private final boolean showsAllStops;
  private final long skewAllowed;
  private final long from;
  private Finding finding;

  ClockFalls(
      Sealed sealed, boolean whole, int clockError, long[][] byPartition, LongArrayList marks) {
    extent = sealed.extent();
    LongArrayList all = new LongArrayList(marks);
    Stream.of(byPartition).forEach(own -> all.addElements(all.size(), own));
    edges = all.toLongArray();
    long[] actors = new long[edges.length / Edges.WORDS];
    Arrays.setAll(actors, at -> edges[at * Edges.WORDS]);
    byActor =
        new RecordIndex(
            actors, IntStream.range(0, actors.length).toArray(), actors.length, actors.length);
    // The entities of a node that exits may end with no record of it.
    showsAllStops = whole && sealed.pieces().stream().noneMatch(piece -> piece.header().last());
    skewAllowed = Math.max(SKEW_ALLOWED_MIN, ERRORS_ALLOWED * (long) clockError);
    from = Slices.firstMicro(extent.slice()) - skewAllowed;
    for (int at = 0; at < edges.length && extent.latestEarlier() >= from; at += Edges.WORDS) {
      if (Edges.clock(edges, at) <= extent.latestEarlier() + skewAllowed) {
        early.addElements(early.size(), edges, at, Edges.WORDS);
      }
    }
    finding =
        !showsAllStops || pairsWithAny(edges)
            ? Finding.POSSIBLE
            : early.isEmpty() ? Finding.NONE_HERE_OR_EARLIER : Finding.NONE_HERE;
  }

  /** An error that has just shrunk still counts against the slices that it reaches. */
  static int errorBefore(Sealed sealed, PieceIndex index) {
    int worst = 0;
    for (int back = 1; back <= SLICES_WITH_ERRORS; back++) {
      int error = index.clockError(sealed.extent().slice() - back, Timing.CLOCK_ERROR_MAX);
      // This monitor lacks some slices, whose errors may have been as large as those before them.
      boolean reaches = 2L * error >= (back - SLICES_WITH_ERRORS / 2) * Slices.MICROS;
      worst = reaches ? Math.max(worst, error) : worst;
    }
    return worst;
  }

  long heapBytes() {
    return byActor.heapBytes() + (long) Long.BYTES * (edges.length + early.size());
  }

  private boolean pairsWithAny(long[] others) {
    IntArrayList found = new IntArrayList();
    for (int other = 0; other + Edges.WORDS <= others.length; other += Edges.WORDS) {
      found.clear();
      byActor.find(others[other], found);
      for (int at = 0; at < found.size(); at++) {
        int own = Edges.WORDS * found.getInt(at);
        if (Edges.falls(edges, own, others, other) || Edges.falls(others, other, edges, own)) {
          return true;
        }
      }
    }
    return false;
  }

  /** How many starts and stops must still be put to an earlier slice. */
  int size() {
    return finding == Finding.NONE_HERE ? early.size() / Edges.WORDS : 0;
  }

  /**
   * No clock falls, unless two clocks can be further apart than this. It is negative if one may.
   */
  long noneWithin() {
    long within = finding == Finding.POSSIBLE ? -1 : skewAllowed;
    // With no word from the earlier slices, each start or stop may pair with their latest record.
    for (int at = 0; at < size() * Edges.WORDS; at += Edges.WORDS) {
      within = Math.min(within, Edges.clock(early.elements(), at) - extent.latestEarlier() - 1);
    }
    return within;
  }

  void writeRequest(ByteWriter out) {
    int words = size() * Edges.WORDS;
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
