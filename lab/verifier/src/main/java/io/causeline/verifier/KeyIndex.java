package io.causeline.verifier;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongComparator;
import java.util.List;

/**
 * Events grouped by a hash of their key, and within a group in order of time. Hashes collide, so
 * whoever reads a group checks the key again.
 */
final class KeyIndex {
  private static final int HASH_BITS = 31;

  private final Run run;
  private final long[] entries;
  private final int[] buckets;
  private final int bucketShift;

  /** Positions in the index, {@code to} excluded. */
  record Slice(int from, int to) {}

  KeyIndex(Run run, List<LongArrayList> parts) {
    this.run = run;
    entries = Pairs.sorted(parts).packed();
    int bucketBits = Integer.SIZE - Integer.numberOfLeadingZeros(entries.length / 8);
    bucketShift = HASH_BITS - bucketBits;
    buckets = new int[(1 << bucketBits) + 1];
    for (long entry : entries) {
      buckets[(Pairs.left(entry) >>> bucketShift) + 1]++;
    }
    for (int i = 1; i < buckets.length; i++) {
      buckets[i] += buckets[i - 1];
    }
    Ranges.forEach(buckets.length - 1, (from, to) -> sortByTime(buckets[from], buckets[to]));
  }

  /** Adds a value to a key's hash, which starts at 0. */
  static long hash(long hash, Object value) {
    long bits = value instanceof Long whole ? whole : value.hashCode();
    return HashCommon.murmurHash3(31 * hash + bits + 1);
  }

  static long entry(long hash, int event) {
    return Pairs.pack(shortened(hash), event);
  }

  int size() {
    return entries.length;
  }

  int event(int position) {
    return (int) entries[position];
  }

  boolean sameHash(int position, int other) {
    return Pairs.left(entries[position]) == Pairs.left(entries[other]);
  }

  Slice slice(long hash) {
    int key = shortened(hash);
    int end = buckets[(key >>> bucketShift) + 1];
    int from = Ranges.first(buckets[key >>> bucketShift], end, i -> Pairs.left(entries[i]) >= key);
    return new Slice(from, Ranges.first(from, end, i -> Pairs.left(entries[i]) > key));
  }

  /** The part of a group between two times, both included. */
  Slice slice(long hash, long fromMicros, long toMicros) {
    Slice all = slice(hash);
    int from = Ranges.first(all.from, all.to, i -> run.time(event(i)) >= fromMicros);
    return new Slice(from, Ranges.first(from, all.to, i -> run.time(event(i)) > toMicros));
  }

  private static int shortened(long hash) {
    return (int) (hash >>> (Long.SIZE - HASH_BITS));
  }

  private void sortByTime(int from, int to) {
    LongComparator byTime =
        (one, other) -> {
          int order = Long.compare(run.time((int) one), run.time((int) other));
          return order != 0 ? order : Long.compare(one, other);
        };
    int groupStart = from;
    for (int i = from + 1; i <= to; i++) {
      if (i == to || !sameHash(i, groupStart)) {
        LongArrays.quickSort(entries, groupStart, i, byTime);
        groupStart = i;
      }
    }
  }
}
