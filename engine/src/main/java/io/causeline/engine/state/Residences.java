package io.causeline.engine.state;

import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.Question;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The node on which each entity of a partition lives, and since when. It finds the entities that
 * ever lived twice at once, for which a hand-off that has expired cannot be taken on trust.
 */
public final class Residences {
  private static final long OVERLAPPED = -1;

  /** Marks a home that has been left, and so holds the time of the stop. */
  private static final long LEFT = Long.MIN_VALUE;

  private static final int EDGE_WORDS = 3;

  private static final int TIME_SHIFT = Long.numberOfTrailingZeros(Question.STAY_GRAIN);

  private static final int NODE_BITS = 24;
  private static final int ENDED_MAX = 4_000;

  /** One incarnation. {@code to} is {@code Long.MAX_VALUE} while it lives. */
  public record Stay(int node, long from, long to) {}

  /** Says whether records may be missing from a time. */
  public interface Losses {
    boolean overlap(long from, long to);
  }

  private final Long2LongOpenHashMap homes = new Long2LongOpenHashMap();

  /** The latest stays that have ended after lasting into a loss. No checkpoint keeps them. */
  private final Long2ObjectLinkedOpenHashMap<Stay> ended = new Long2ObjectLinkedOpenHashMap<>(0);

  /**
   * The entities whose stop has a clock past the slices taken, since a stamp pushed it ahead. A
   * later slice may yet bring a twin's start from before that stop.
   */
  private final LongSet leftAhead = new LongOpenHashSet(0);

  private final LongArrayList changed = new LongArrayList();
  private boolean tracksChanges;

  /** It keeps the compiler from dropping the reads that warm the cache. */
  long warmth;

  /** Takes a slice's starts and stops: for each an actor, its record and its tick. */
  public void add(long[] edges, int end, long sliceEnd, IntToLongFunction endedAt, Losses losses) {
    for (int at = 0; at < end; at += EDGE_WORDS) {
      warmth += homes.get(edges[at]);
    }
    for (int at : inOrder(edges, end)) {
      long actor = edges[at];
      int node = Stamp.node(edges[at + 1]);
      long clock = Stamp.clock(edges[at + 2]);
      boolean starts = Stamp.index(edges[at + 2]) == RecordKind.START.ordinal();
      long home = ((clock >> TIME_SHIFT) + 1) << NODE_BITS | node;
      long known = starts ? homes.put(actor, home) : homes.remove(actor);
      if (!starts && clock > sliceEnd) {
        homes.put(actor, home | LEFT);
        leftAhead.add(actor);
      }
      if (known == OVERLAPPED
          || (known != 0
              && nodeOf(known) != node
              && (isLeft(known) ? timeOf(known) : endedAt.applyAsLong(nodeOf(known))) > clock)) {
        homes.put(actor, OVERLAPPED);
      } else if (!starts
          && !isLeft(known)
          && nodeOf(known) == node
          && losses.overlap(timeOf(known), clock)) {
        ended.putAndMoveToLast(actor, new Stay(node, timeOf(known), clock));
        if (ended.size() > ENDED_MAX) {
          ended.removeFirst();
        }
      }
      if (tracksChanges) {
        changed.add(actor);
      }
    }
    if (!leftAhead.isEmpty()) {
      leftAhead.removeIf((long actor) -> dropIfPassed(actor, sliceEnd));
    }
    tracksChanges &= changed.size() < 4L * homes.size() + 100_000;
  }

  /** Returns false while an entity's stop is still ahead of the slices. */
  private boolean dropIfPassed(long actor, long sliceEnd) {
    long home = homes.get(actor);
    if (isLeft(home) && timeOf(home) <= sliceEnd) {
      homes.remove(actor);
      if (tracksChanges) {
        changed.add(actor);
      }
    }
    return !isLeft(homes.get(actor));
  }

  /** Only one entity's edges must be in order, and few have two, so the rest are not sorted. */
  private static int[] inOrder(long[] edges, int end) {
    int[] order = new int[end / EDGE_WORDS];
    byte[] seen = new byte[HashCommon.nextPowerOfTwo(16 * order.length + 1)];
    for (int at = 0; at < end; at += EDGE_WORDS) {
      int slot = (int) edges[at] & seen.length - 1;
      seen[slot] = (byte) Math.min(2, seen[slot] + 1);
    }
    int alone = 0;
    for (int at = 0, shared = order.length; at < end; at += EDGE_WORDS) {
      order[seen[(int) edges[at] & seen.length - 1] == 1 ? alone++ : --shared] = at;
    }
    IntArrays.unstableSort(
        order,
        alone,
        order.length,
        (one, other) ->
            Stamp.clock(edges[one + 2]) != Stamp.clock(edges[other + 2])
                ? Long.compare(edges[one + 2], edges[other + 2])
                : Long.compare(edges[one + 1], edges[other + 1]));
    return order;
  }

  public boolean hasOverlapped(long actor) {
    return homes.get(actor) == OVERLAPPED;
  }

  public boolean livesOn(long actor, int node) {
    long home = homes.get(actor);
    return home != OVERLAPPED && !isLeft(home) && nodeOf(home) == node;
  }

  /** The one incarnation that lived through all of a time, or null if none is known. */
  public @Nullable Stay stay(long actor, long from, long to) {
    long home = homes.get(actor);
    if (home == OVERLAPPED) {
      return null;
    }
    Stay stay =
        home != 0 && !isLeft(home) && timeOf(home) <= from
            ? new Stay(nodeOf(home), timeOf(home), Long.MAX_VALUE)
            : ended.get(actor);
    return stay != null && stay.from <= from && stay.to >= to ? stay : null;
  }

  private static int nodeOf(long home) {
    return (int) home & (1 << NODE_BITS) - 1;
  }

  private static boolean isLeft(long home) {
    return home != OVERLAPPED && (home & LEFT) != 0;
  }

  private static long timeOf(long home) {
    return (home & ~LEFT) >>> NODE_BITS << TIME_SHIFT;
  }

  public boolean tracksChanges() {
    return tracksChanges;
  }

  /** As {@link Rows#write}. */
  public void write(ByteWriter out, boolean whole, boolean saves) {
    long[] actors = whole ? homes.keySet().toLongArray() : changed.toLongArray();
    out.varint(actors.length).words(actors, 0, actors.length);
    for (long actor : actors) {
      out.int64(homes.get(actor));
    }
    if (saves) {
      changed.clear();
      tracksChanges = true;
    }
  }

  public void read(ByteReader in) {
    long[] actors = Messages.words(in);
    // They come in the order of their hashes, which would pile up in a table that is still growing.
    homes.ensureCapacity(actors.length);
    for (long actor : actors) {
      long home = in.int64();
      if (home == 0) {
        homes.remove(actor);
      } else {
        homes.put(actor, home);
      }
      if (isLeft(home)) {
        leftAhead.add(actor);
      }
    }
  }
}
