package io.causeline.engine.order;

import static io.causeline.engine.protocol.WriteWitness.WORDS;

import io.causeline.engine.host.Moment;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.WriteWitness;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The {@link WriteWitness}es of the latest slices. They only save questions, so the older half is
 * dropped whenever it is full. Threads share it as they do the {@link Directory}.
 */
public final class RecentWrites {
  /** Each half takes at most about 5 MB. */
  private static final int KEYS_OF_HALF = 90_000;

  private static final int LOOK_UPS_MAX = 8;

  /** What comes before the reads of some position. The actor may be {@link WriteWitness#EVENT}. */
  public record Source(long record, long actor, boolean isDirect) {}

  private static final class Half {
    /** Where a key's slice, record and actor end among the words. */
    final Long2IntOpenHashMap ends = new Long2IntOpenHashMap(0);

    final LongArrayList words = new LongArrayList(0);

    /** No slice in it is later. */
    long lastSlice;
  }

  private Half newer = new Half();
  private Half older = new Half();

  /** It has all that the slices from the first to the last have said. */
  private long firstSlice;

  private long lastSlice;

  public void add(Extent extent, long[] witnesses) {
    firstSlice = extent.slice() > lastSlice + 1 ? extent.slice() : firstSlice;
    lastSlice = Math.max(lastSlice, extent.lastSlice());
    for (int at = 0; at + WORDS <= witnesses.length; at += WORDS) {
      put(extent.slice(), witnesses[at], witnesses[at + 1], witnesses[at + 2]);
    }
  }

  private void put(long slice, long key, long record, long actor) {
    Half half = halfOf(key);
    int end = half.ends.get(key);
    if (key == WriteWitness.ANY_CODE) {
      firstSlice = lastSlice + 1;
      return;
    } else if (end != 0 && half.words.getLong(end - 2) == record) {
      return;
    } else if (newer.words.size() >= 3 * KEYS_OF_HALF) {
      firstSlice = Math.max(firstSlice, older.lastSlice + 1);
      older = newer;
      newer = new Half();
    }
    newer.words.add(slice);
    // Of two writes that look alike, neither is known to be the one that was read.
    newer.words.add(end == 0 ? record : Stamp.NONE);
    newer.words.add(end == 0 ? actor : WriteWitness.LOOK_UP);
    newer.ends.put(key, newer.words.size());
    newer.lastSlice = lastSlice;
  }

  /** Whether it can tell of the writes from some time on. */
  public boolean covers(long since) {
    return !newer.words.isEmpty() && Slices.firstMicro(firstSlice) <= since;
  }

  /** Null unless exactly one write from that time on has this code, and its source is known. */
  public @Nullable Source sourceOf(long code, long since, Moment moment) {
    long key = code;
    for (int left = covers(since) ? LOOK_UPS_MAX : 0; left > 0; left--) {
      Half half = halfOf(key);
      int end = half.ends.get(key);
      // A report needs the path too, and a search does not look beyond its moment.
      if (end == 0 || half.words.getLong(end - 3) > moment.lastSlice()) {
        return null;
      }
      key = half.words.getLong(end - 2);
      if (half.words.getLong(end - 1) != WriteWitness.LOOK_UP) {
        return new Source(key, half.words.getLong(end - 1), left == LOOK_UPS_MAX);
      }
    }
    return null;
  }

  private Half halfOf(long key) {
    return newer.ends.containsKey(key) ? newer : older;
  }
}
