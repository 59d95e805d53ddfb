package io.causeline.engine.archive;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntCollection;
import java.io.IOException;
import java.util.Arrays;

/**
 * A sorted list of postings in a file. A posting is one word: 39 bits of a key's hash, above the
 * number of a slice in its {@link Catalog}. Hashes are evenly spread, so a posting's place can be
 * guessed, and a list needs no index.
 */
public record Postings(String file, long address, long count) {
  static final int NUMBER_BITS = 24;
  private static final long NUMBER_MASK = (1L << NUMBER_BITS) - 1;
  private static final int READ_AT_ONCE = 4 * Pages.CONTENT_WORDS;

  /** A list that is less even than expected is halved after so many guesses. */
  private static final int GUESSES_MAX = 5;

  /** The posting of a key for the slice with the number 0. */
  static long of(long key) {
    return HashCommon.murmurHash3(key) >>> 1 & ~NUMBER_MASK;
  }

  /** A slice's keys as {@link Archive#add} takes them. It overwrites the array. */
  public static long[] ofSlice(long[] keys, int count) {
    for (int at = 0; at < count; at++) {
      keys[at] = of(keys[at]);
    }
    long[] sorted = new long[count];
    sort(keys, count, 0, Long.MAX_VALUE, new int[0], sorted, 0);
    return sorted;
  }

  /** Writes one slice's postings as their differences, which take about half the room. */
  public static void write(long[] postings, ByteWriter out) {
    out.varint(postings.length);
    for (int at = 0; at < postings.length; at++) {
      out.varint((postings[at] - (at == 0 ? 0 : postings[at - 1])) >>> NUMBER_BITS);
    }
  }

  public static long[] read(ByteReader in) {
    long[] postings = new long[Math.min(in.count(), in.remaining())];
    for (int at = 0; at < postings.length; at++) {
      postings[at] = (at == 0 ? 0 : postings[at - 1]) + (in.varint() << NUMBER_BITS);
    }
    return postings;
  }

  /**
   * Sorts the first postings of an array, which are spread evenly over {@code low..high}, into a
   * part of another. It returns the table that it has used, for the next time.
   */
  static int[] sort(
      long[] postings, int count, long low, long high, int[] table, long[] sorted, int from) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(high - low);
    int shift = Math.max(0, bits - (Integer.SIZE - Integer.numberOfLeadingZeros(count)));
    int buckets = (int) ((high - low) >>> shift) + 2;
    int[] starts = table.length < buckets ? new int[buckets] : table;
    Arrays.fill(starts, 0, buckets, 0);
    starts[0] = from;
    for (int at = 0; at < count; at++) {
      starts[(int) ((postings[at] - low) >>> shift) + 1]++;
    }
    for (int bucket = 1; bucket < buckets; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    for (int at = 0; at < count; at++) {
      sorted[starts[(int) ((postings[at] - low) >>> shift)]++] = postings[at];
    }
    // Only the few postings within a bucket are still out of order.
    for (int at = from + 1; at < from + count; at++) {
      long posting = sorted[at];
      int place = at;
      for (; place > from && sorted[place - 1] > posting; place--) {
        sorted[place] = sorted[place - 1];
      }
      sorted[place] = posting;
    }
    return starts;
  }

  long[] read(Pages pages, long from, int most) throws IOException {
    return pages.readWords(file, address + from * Long.BYTES, (int) Math.min(most, count - from));
  }

  /** Adds the numbers of the slices that may have a key. */
  void find(Pages pages, long key, IntCollection numbers) throws IOException {
    long wanted = of(key);
    long low = 0;
    long high = count;
    long lowPosting = 0;
    long highPosting = Long.MAX_VALUE;
    long[] window = new long[0];
    for (int guesses = 0; high - low > READ_AT_ONCE && window.length == 0; guesses++) {
      double share =
          guesses < GUESSES_MAX ? (double) (wanted - lowPosting) / (highPosting - lowPosting) : 0.5;
      long guess = low + (long) (share * (high - low)) - READ_AT_ONCE / 2;
      long from = Math.max(low, Math.min(guess, high - READ_AT_ONCE));
      long[] read = read(pages, from, READ_AT_ONCE);
      if (read[0] >= wanted) {
        high = from;
        highPosting = read[0];
      } else if (read[read.length - 1] < wanted) {
        low = from + read.length;
        lowPosting = read[read.length - 1];
      } else {
        low = from;
        window = read;
      }
    }
    for (long at = low; at < count; at += window.length) {
      window = at == low && window.length > 0 ? window : read(pages, at, READ_AT_ONCE);
      Arrays.stream(window)
          .filter(posting -> (posting & ~NUMBER_MASK) == wanted)
          .forEach(posting -> numbers.add((int) (posting & NUMBER_MASK)));
      if (window[window.length - 1] > (wanted | NUMBER_MASK)) {
        return;
      }
    }
  }
}
