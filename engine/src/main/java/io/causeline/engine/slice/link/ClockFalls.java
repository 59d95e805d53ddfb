package io.causeline.engine.slice.link;

import io.causeline.engine.host.Timing;
import io.causeline.engine.pieces.PieceIndex;
import io.causeline.engine.pieces.Sealed;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Messages;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks for an entity whose new incarnation starts with a lower clock than the old one stopped
 * with, or a recovery with a lower clock than its write. Only there can the clock fall along a
 * path. Where there is none, an event with a lower clock cannot come after another, and no search
 * need be widened by the clocks' error.
 *
 * <p>A slice answers for the pairs that lie in it, or in it and an earlier one, each with the
 * errors of its own two nodes. It says nothing of the nodes that it lacks, which are losses.
 */
public final class ClockFalls {
  /** Two clocks' errors reach this far, with a record that lies ahead of its slice. */
  public static final long SLICES_BACK = 3 * Timing.CLOCK_ERROR_MAX / Slices.MICROS + 1;

  /** Small errors vary manyfold. This much reaches no further back than the slice before. */
  private static final long ERROR_ALLOWED_MIN = Slices.MICROS / 4;

  private static final int SLICES_WITH_ERRORS = 8;

  /** An edge is put to other slices with its node's error behind it. */
  private static final int WORDS_ASKED = Edges.WORDS + 1;

  /** In a reply, in place of the latest clock of the slices before. */
  private static final long POSSIBLE = -1;

  /** All the slice's starts and stops of entities, and its journal marks, as {@link Edges}. */
  private final long[] edges;

  private final RecordIndex byActor;
  private final Int2IntMap errorByNode;

  /** Those that may pair with one of the slices that have yet to be asked. */
  private final LongArrayList open = new LongArrayList();

  private final Extent extent;
  private final IntList lacking;
  private final boolean showsAllStops;

  /** The largest error that it allows for in an earlier slice. */
  private final long errorAllowed;

  /** The latest clock in the slices that have yet to be asked. */
  private long latestUnasked;

  private boolean possible;

  ClockFalls(
      Sealed sealed,
      IntList lacking,
      Int2IntMap errorByNode,
      PieceIndex index,
      long[][] byPartition,
      LongArrayList marks) {
    extent = sealed.extent();
    this.lacking = lacking;
    this.errorByNode = errorByNode;
    edges = joined(marks, byPartition);
    byActor = indexOf(edges);

    showsAllStops = sealed.pieces().stream().noneMatch(piece -> piece.header().abandonsEntities());
    // The slices' own errors vary, so the search allows for half as much again.
    long worst =
        Math.max(errorByNode.values().intStream().max().orElse(0), errorBefore(sealed, index));
    errorAllowed = Math.max(ERROR_ALLOWED_MIN, Math.min(Timing.CLOCK_ERROR_MAX, worst * 3 / 2));
    latestUnasked = extent.latestEarlier();

    possible = !showsAllStops;
    IntArrayList found = new IntArrayList();
    for (int at = 0; at < edges.length && !possible; at += Edges.WORDS) {
      int error = errorOf(at);
      possible = Edges.isStop(edges, at) && pairsWith(edges, at, error, found);
      if (errorToPair(edges, at, error) <= errorAllowed) {
        open.addElements(open.size(), edges, at, Edges.WORDS);
        open.add(error);
      }
    }
  }

  private static long[] joined(LongArrayList marks, long[][] byPartition) {
    int end = marks.size();
    long[] all = new long[end + Stream.of(byPartition).mapToInt(own -> own.length).sum()];
    marks.getElements(0, all, 0, end);
    for (long[] own : byPartition) {
      System.arraycopy(own, 0, all, end, own.length);
      end += own.length;
    }
    return all;
  }

  private static RecordIndex indexOf(long[] edges) {
    long[] actors = new long[edges.length / Edges.WORDS];
    int[] numbers = new int[actors.length];
    for (int at = 0; at < actors.length; at++) {
      actors[at] = edges[at * Edges.WORDS];
      numbers[at] = at;
    }
    return new RecordIndex(actors, numbers, actors.length, actors.length);
  }

  /** An error that has just shrunk still counts against the slices that it reaches. */
  private static int errorBefore(Sealed sealed, PieceIndex index) {
    int worst = 0;
    for (int back = 1; back <= SLICES_WITH_ERRORS; back++) {
      int error = index.clockError(sealed.extent().slice() - back);
      // This monitor lacks some slices, whose errors may have been as large as those before them.
      boolean reaches = 2L * error >= (back - SLICES_WITH_ERRORS / 2) * Slices.MICROS;
      worst = reaches ? Math.max(worst, error) : worst;
    }
    return worst;
  }

  private int errorOf(int edge) {
    return errorByNode.get(Stamp.node(edges[edge + 1]));
  }

  /** The least error with which a record of the unasked slices can pair with an edge. */
  private long errorToPair(long[] words, int edge, long ownError) {
    long clock = Edges.clock(words, edge);
    if (Edges.isStop(words, edge)) {
      return Math.max(0, clock - ownError - latestUnasked);
    }
    return clock < latestUnasked ? 0 : Long.MAX_VALUE;
  }

  public long heapBytes() {
    return byActor.heapBytes()
        + (long) Long.BYTES * (edges.length + open.elements().length + 2 * errorByNode.size());
  }

  private boolean pairsWith(long[] others, int other, long error, IntArrayList found) {
    found.clear();
    byActor.find(others[other], found);
    for (int at = 0; at < found.size(); at++) {
      int own = Edges.WORDS * found.getInt(at);
      if ((Edges.falls(edges, own, others, other) || Edges.falls(others, other, edges, own))
          && Math.abs(Edges.clock(edges, own) - Edges.clock(others, other))
              <= error + errorOf(own)) {
        return true;
      }
    }
    return false;
  }

  /** How many starts and stops must still be put to an earlier slice. */
  public int size() {
    return possible ? 0 : open.size() / WORDS_ASKED;
  }

  /** Whether a fall that is only feared would widen searches so far that it is always ruled out. */
  public boolean isCostlyToFear() {
    return size() > 0 && errorAllowed > ERROR_ALLOWED_MIN;
  }

  /** No clock falls, unless an earlier record's error is above this. It is negative if one may. */
  public long noneWithin() {
    long within = possible ? -1 : errorAllowed;
    long[] words = open.elements();
    for (int at = 0; at < size() * WORDS_ASKED; at += WORDS_ASKED) {
      within = Math.min(within, errorToPair(words, at, words[at + Edges.WORDS]) - 1);
    }
    return within;
  }

  public void writeRequest(ByteWriter out) {
    int words = size() * WORDS_ASKED;
    Messages.writeNodes(out, lacking);
    out.varint(words).words(open.elements(), 0, words);
  }

  public void takeReply(ByteReader in) {
    latestUnasked = in.signed();
    possible |= latestUnasked == POSSIBLE && size() > 0;
    long[] words = open.elements();
    int kept = 0;
    for (int at = 0; at < size() * WORDS_ASKED; at += WORDS_ASKED) {
      if (errorToPair(words, at, words[at + Edges.WORDS]) <= errorAllowed) {
        System.arraycopy(words, at, words, kept, WORDS_ASKED);
        kept += WORDS_ASKED;
      }
    }
    open.size(kept);
  }

  /** What a later slice's owner has asked. */
  public static final class Asked {
    private final IntSet lacking;
    private final long[] edges;

    public Asked(ByteReader in) {
      lacking = new IntOpenHashSet(Messages.nodes(in));
      edges = Messages.words(in);
    }

    public void reply(@Nullable ClockFalls earlier, ByteWriter out) {
      out.signed(earlier == null || mayPair(earlier) ? POSSIBLE : earlier.extent.latestEarlier());
    }

    private boolean mayPair(ClockFalls earlier) {
      // The missing pieces may yet come. Only a slice that lacks them too is then linked again.
      boolean may = !earlier.showsAllStops || !lacking.containsAll(earlier.lacking);
      IntArrayList found = new IntArrayList();
      for (int at = 0; at + WORDS_ASKED <= edges.length && !may; at += WORDS_ASKED) {
        may = earlier.pairsWith(edges, at, edges[at + Edges.WORDS], found);
      }
      return may;
    }
  }
}
