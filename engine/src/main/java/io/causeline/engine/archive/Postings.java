package io.causeline.engine.archive;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;

/**
 * A sorted list of postings in a file. A posting is one word: 39 bits of a key's hash, above the
 * number of a slice in its {@link Catalog}. Hashes are evenly spread, so a posting's place can be
 * guessed, and a list needs no index.
 *
 * @param isPacked it is in {@link PostingPages}. Up to release 0.5.0, lists were plain words
 */
record Postings(String file, long address, long count, long bytes, boolean isPacked) {
  static final int NUMBER_BITS = 24;
  private static final long NUMBER_MASK = (1L << NUMBER_BITS) - 1;

  /** In pages. */
  private static final int READ_AT_ONCE = 3;

  /** A list that is less even than expected is halved after so many guesses. */
  private static final int GUESSES_MAX = 5;

  static Postings packed(String file, long count, long bytes) {
    return new Postings(file, 0, count, bytes, true);
  }

  static Postings plain(String file, long address, long count) {
    return new Postings(file, address, count, count * Long.BYTES, false);
  }

  /** The posting of a key for the slice with the number 0. */
  static long of(long key) {
    return HashCommon.murmurHash3(key) >>> 1 & ~NUMBER_MASK;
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
    sortNeighbours(sorted, from, from + count);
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

  /** Moves each posting back by up to two places. It has no branch, which would be mispredicted. */
  private static void sortNeighbours(long[] postings, int from, int to) {
    if (to - from < 3) {
      return;
    }
    long middle = Math.min(postings[from], postings[from + 1]);
    long top = Math.max(postings[from], postings[from + 1]);
    for (int at = from + 2; at < to; at++) {
      long belowTop = postings[at] - top & postings[at] - top >> 63;
      long lower = top + belowTop;
      top = postings[at] - belowTop;
      long belowMiddle = lower - middle & lower - middle >> 63;
      postings[at - 2] = middle + belowMiddle;
      middle = lower - belowMiddle;
    }
    postings[to - 2] = middle;
    postings[to - 1] = top;
  }

  long pageCount() {
    return ChecksummedPages.roundUp(bytes) / ChecksummedPages.CONTENT_BYTES;
  }

  /** Fills a list with the postings of at most so many pages. */
  void read(ChecksummedPages pages, long firstPage, int most, LongArrayList into)
      throws IOException {
    long offset = firstPage * ChecksummedPages.CONTENT_BYTES;
    int length = (int) Math.min((long) most * ChecksummedPages.CONTENT_BYTES, bytes - offset);
    if (!isPacked) {
      into.clear();
      into.addElements(0, pages.readWords(file, address + offset, length / Long.BYTES));
      return;
    }
    byte[] content = new byte[length + PostingPages.SLACK];
    pages.read(file, address + offset, content, length);
    into.size(length / ChecksummedPages.CONTENT_BYTES * PostingPages.POSTINGS_MAX);
    int read = 0;
    for (int start = 0; start < length; start += ChecksummedPages.CONTENT_BYTES) {
      read = PostingPages.read(content, start, into.elements(), read);
    }
    into.size(read);
  }

  /** Adds the numbers of the slices that may have a key. */
  void find(ChecksummedPages pages, long key, IntCollection numbers) throws IOException {
    long wanted = of(key);
    long low = 0;
    long high = pageCount();
    long lowPosting = 0;
    long highPosting = Long.MAX_VALUE;
    LongArrayList window = new LongArrayList();
    boolean isAtLow = false;
    for (int guesses = 0; high - low > READ_AT_ONCE && !isAtLow; guesses++) {
      double share =
          guesses < GUESSES_MAX ? (double) (wanted - lowPosting) / (highPosting - lowPosting) : 0.5;
      long guess = low + (long) (share * (high - low)) - READ_AT_ONCE / 2;
      long from = Math.max(low, Math.min(guess, high - READ_AT_ONCE));
      read(pages, from, READ_AT_ONCE, window);
      if (window.getLong(0) >= wanted) {
        high = from;
        highPosting = window.getLong(0);
      } else if (window.topLong() < wanted) {
        low = from + READ_AT_ONCE;
        lowPosting = window.topLong();
      } else {
        low = from;
        isAtLow = true;
      }
    }
    for (long at = low; at < pageCount(); at += READ_AT_ONCE) {
      if (at > low || !isAtLow) {
        read(pages, at, READ_AT_ONCE, window);
      }
      for (int place = 0; place < window.size(); place++) {
        if ((window.getLong(place) & ~NUMBER_MASK) == wanted) {
          numbers.add((int) (window.getLong(place) & NUMBER_MASK));
        }
      }
      if (window.topLong() > (wanted | NUMBER_MASK)) {
        return;
      }
    }
  }
}
