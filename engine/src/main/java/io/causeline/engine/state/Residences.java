package io.causeline.engine.state;

import io.causeline.engine.protocol.Messages;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Homes;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * The node on which each entity of a partition lives, and since when. It finds the entities that
 * may ever have lived twice at once, for which a hand-off that has expired cannot be taken on
 * trust.
 */
public final class Residences {
  private static final long OVERLAPPED = -1;

  /** Marks a home that has been left, and so holds the low bits of the stop's clock. */
  private static final long LEFT = Long.MIN_VALUE;

  private static final int EDGE_WORDS = 3;

  private static final int NODE_BITS = 24;
  private static final int READ_AHEAD = 64;

  /** Stands in the map for all entities, once the heap had no room for them. */
  private static final long ALL = 0;

  /** By namesakes: the record of the living incarnation's start, unless it is one of the above. */
  private HashTable homes = new HashTable();

  /** The entities that stopped so lately that a start in a later slice may not be after it. */
  private final LongArrayList justLeft = new LongArrayList();

  /** Since the last checkpoint, in order: an entity, and then its new home. */
  private final LongArrayList changed = new LongArrayList();

  private boolean tracksChanges;

  /** It keeps the compiler from dropping the reads that warm the cache. */
  long warmth;

  /** Says how far apart two nodes' clocks can be. */
  public interface Skews {
    long between(int node, int other);
  }

  /** Takes a slice's starts and stops: for each an actor, its record and its tick. */
  public void add(
      long[] edges, int end, long sliceEnd, long skew, Skews skews, IntToLongFunction endedAt) {
    if (hasForgotten()) {
      return;
    }
    long read = 0;
    for (int at = 0; at < end; at += EDGE_WORDS) {
      read += homes.warm(edges[at]);
    }
    for (int at = 0; at < justLeft.size(); at++) {
      read += homes.warm(justLeft.getLong(at));
    }
    warmth += read;
    for (int at : inOrder(edges, end)) {
      long actor = edges[at];
      int node = Stamp.node(edges[at + 1]);
      long clock = Stamp.clock(edges[at + 2]);
      boolean starts = Stamp.index(edges[at + 2]) == RecordKind.START.ordinal();
      long home = starts ? edges[at + 1] : clock << NODE_BITS | node | LEFT;
      long known = homes.put(actor, home);
      if (!starts) {
        justLeft.add(actor);
      }
      // A second start on one node is a twin in another of its actor systems.
      if (known == OVERLAPPED
          || (known != 0
              && (nodeOf(known) != node || (starts && !isLeft(known)))
              && (isLeft(known)
                  ? sinceStop(known, clock) <= skews.between(node, nodeOf(known))
                  : endedAt.applyAsLong(nodeOf(known)) > clock - skew))) {
        home = OVERLAPPED;
        homes.put(actor, home);
      }
      if (tracksChanges) {
        changed.add(actor);
        changed.add(home);
      }
    }
    int kept = 0;
    for (int at = 0; at < justLeft.size(); at++) {
      if (!dropIfPassed(justLeft.getLong(at), sliceEnd - skew)) {
        justLeft.set(kept++, justLeft.getLong(at));
      }
    }
    justLeft.size(kept);
    tracksChanges &= changed.size() < 4L * homes.size() + 200_000;
  }

  /** Returns false while a stop must be kept. A checkpoint's is dropped again after a restore. */
  private boolean dropIfPassed(long actor, long clock) {
    long home = homes.get(actor);
    boolean isKept = isLeft(home) && sinceStop(home, clock) < 0;
    if (isLeft(home) && !isKept) {
      homes.remove(actor);
    }
    return !isKept;
  }

  /** Only one entity's edges must be in order, and few have two, so the rest are not sorted. */
  private static int[] inOrder(long[] edges, int end) {
    int[] order = new int[end / EDGE_WORDS];
    byte[] seen = new byte[HashCommon.nextPowerOfTwo(16 * order.length + 1)];
    for (int at = 0; at < end; at += EDGE_WORDS) {
      int slot = (int) (edges[at] >>> Homes.BITS) & seen.length - 1;
      seen[slot] = (byte) Math.min(2, seen[slot] + 1);
    }
    int alone = 0;
    for (int at = 0, shared = order.length; at < end; at += EDGE_WORDS) {
      order[seen[(int) (edges[at] >>> Homes.BITS) & seen.length - 1] == 1 ? alone++ : --shared] =
          at;
    }
    if (alone < order.length) {
      sortByClock(edges, order, alone);
    }
    return order;
  }

  /** A stamp can push a stop's clock past a restart's, so on one node the records' order counts. */
  private static void sortByClock(long[] edges, int[] order, int from) {
    IntComparator byRecord = IntComparator.comparingLong(at -> edges[at + 1]);
    IntArrays.unstableSort(
        order,
        from,
        order.length,
        IntComparator.comparingLong(at -> edges[at]).thenComparing(byRecord));
    long[] clocks = new long[order.length];
    for (int place = from; place < order.length; place++) {
      int at = order[place];
      int before = order[Math.max(from, place - 1)];
      boolean follows =
          edges[before] == edges[at] && Stamp.node(edges[before + 1]) == Stamp.node(edges[at + 1]);
      clocks[at / EDGE_WORDS] =
          Math.max(Stamp.clock(edges[at + 2]), follows ? clocks[before / EDGE_WORDS] : 0);
    }
    IntArrays.stableSort(
        order, from, order.length, IntComparator.comparingLong(at -> clocks[at / EDGE_WORDS]));
  }

  public boolean hasOverlapped(long actor) {
    return hasForgotten() || homes.get(actor) == OVERLAPPED;
  }

  public int size() {
    return homes.size();
  }

  /** Any entity may have a twin from now on, since it may still live where it was last seen. */
  public void forget() {
    homes = new HashTable();
    homes.put(ALL, OVERLAPPED);
    for (LongArrayList list : List.of(justLeft, changed)) {
      list.clear();
      list.trim();
    }
    tracksChanges = false;
  }

  private boolean hasForgotten() {
    return homes.get(ALL) == OVERLAPPED;
  }

  /** Whether the living incarnation is the one that made this record. */
  public boolean hasLivedSince(long actor, long record) {
    long home = homes.get(actor);
    return Stamp.isRecord(home) && Stamp.node(home) == Stamp.node(record) && home <= record;
  }

  private static int nodeOf(long home) {
    return isLeft(home) ? (int) home & (1 << NODE_BITS) - 1 : Stamp.node(home);
  }

  private static boolean isLeft(long home) {
    return home != OVERLAPPED && (home & LEFT) != 0;
  }

  /** It is exact for three days either way, and a stop is kept for a second at most. */
  private static long sinceStop(long home, long clock) {
    return (clock - (home >>> NODE_BITS)) << (NODE_BITS + 1) >> (NODE_BITS + 1);
  }

  public boolean tracksChanges() {
    return tracksChanges;
  }

  /** As {@link Rows#write}. */
  public void write(ByteWriter out, boolean whole, boolean saves) {
    long[] actors = whole ? homes.keys() : new long[changed.size() / 2];
    long[] theirHomes = whole ? homes.values() : new long[actors.length];
    for (int at = 0; !whole && at < actors.length; at++) {
      actors[at] = changed.getLong(2 * at);
      long home = changed.getLong(2 * at + 1);
      theirHomes[at] = isLeft(home) ? 0 : home;
    }
    // The few stops that are still kept come last, in place of what was said of them above.
    out.varint(actors.length + justLeft.size()).words(actors, 0, actors.length);
    out.words(justLeft.elements(), 0, justLeft.size());
    for (long home : theirHomes) {
      out.varint(home);
    }
    justLeft.forEach((long actor) -> out.varint(homes.get(actor)));
    if (saves) {
      changed.clear();
      tracksChanges = true;
    }
  }

  public void read(ByteReader in) {
    long[] actors = Messages.words(in);
    // They come in the order of their hashes, which would pile up in a table that is still growing.
    homes.ensureCapacity(actors.length);
    for (int at = 0; at < actors.length; at++) {
      for (int next = at;
          at % READ_AHEAD == 0 && next < Math.min(actors.length, at + READ_AHEAD);
          next++) {
        warmth += homes.warm(actors[next]);
      }
      long actor = actors[at];
      long home = in.varint();
      if (home == 0) {
        homes.remove(actor);
      } else {
        homes.put(actor, home);
      }
      if (isLeft(home)) {
        justLeft.add(actor);
      }
    }
  }
}
