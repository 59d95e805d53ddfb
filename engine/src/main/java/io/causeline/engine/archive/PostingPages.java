package io.causeline.engine.archive;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Packs sorted postings into pages that can each be read alone. A page begins with its first
 * posting, and a byte each for its count and the two widths below.
 *
 * <p>Each further posting is its hash less the last one's, and then its slice's number. The low
 * bits of that difference have a fixed width. The rest is seldom much, and comes first as that many
 * zeros and a one. A difference that is too large is {@link #ZEROS_MAX} zeros, a one and its bits.
 */
final class PostingPages {
  static final int POSTINGS_MAX = 255;

  /** Bits are read a word at a time, so an array has this much room after its last page. */
  static final int SLACK = 2 * Long.BYTES;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int HASH_BITS = Long.SIZE - 1 - Postings.NUMBER_BITS;
  private static final int ZEROS_MAX = 16;
  private static final int HEAD_BYTES = Long.BYTES + 3;

  private final int lowBits;
  private final int numberBits;
  private byte[] bytes;

  /** Where the next page begins. */
  private int end;

  /** For about so many postings, of so many slices. */
  PostingPages(long postings, int slices) {
    // The best width is a little less than that of the mean difference.
    lowBits = Math.max(0, HASH_BITS - widthOf(postings + postings / 16));
    bytes = new byte[SLACK + Integer.BYTES * (int) Math.min(postings, 1 << 17)];
    numberBits = widthOf(slices - 1L);
  }

  /**
   * Packs the first postings of an array, and returns how many. Unless they are the last, it leaves
   * those that might not fill a page.
   */
  int add(long[] postings, int size, boolean last) {
    int at = 0;
    while (size - at >= (last ? 1 : POSTINGS_MAX)) {
      at = addPage(postings, at, Math.min(size, at + POSTINGS_MAX));
    }
    return at;
  }

  /** Returns the place of the first posting that did not fit. */
  private int addPage(long[] postings, int from, int to) {
    if (end + ChecksummedPages.CONTENT_BYTES + SLACK > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length + ChecksummedPages.CONTENT_BYTES);
    }
    byte[] page = bytes;
    int start = end;
    end += ChecksummedPages.CONTENT_BYTES;
    int endBit = 8 * end;
    int bit = 8 * (start + HEAD_BYTES);
    long unfinished = 0;
    int at = from + 1;
    for (; at < to; at++) {
      long difference =
          (postings[at] >>> Postings.NUMBER_BITS) - (postings[at - 1] >>> Postings.NUMBER_BITS);
      int zeros = (int) Math.min(ZEROS_MAX, difference >>> lowBits);
      int width = zeros == ZEROS_MAX ? HASH_BITS : lowBits;
      int length = zeros + 1 + width;
      if (bit + length + numberBits > endBit) {
        break;
      }
      long code = ((difference & (1L << width) - 1) << 1 | 1) << zeros;
      unfinished = put(page, bit, unfinished, code, length);
      bit += length;
      unfinished = put(page, bit, unfinished, postings[at] & (1L << numberBits) - 1, numberBits);
      bit += numberBits;
    }
    WORDS.set(page, start, postings[from]);
    page[start + Long.BYTES] = (byte) (at - from);
    page[start + Long.BYTES + 1] = (byte) lowBits;
    page[start + Long.BYTES + 2] = (byte) numberBits;
    return at;
  }

  /** Takes the bits of the last byte that is not full, and returns those of the new one. */
  private static long put(byte[] page, int bit, long unfinished, long bits, int width) {
    long word = unfinished | bits << (bit & 7);
    WORDS.set(page, bit >>> 3, word);
    return word >>> ((bit & 7) + width & -8);
  }

  /** Removes and returns the pages so far. */
  byte[] take() {
    byte[] taken = Arrays.copyOf(bytes, end);
    end = 0;
    return taken;
  }

  /** Adds the postings of the page at {@code start} after so many, and returns the new count. */
  static int read(byte[] bytes, int start, long[] into, int before) {
    int after = before + (bytes[start + Long.BYTES] & 0xFF);
    int lowBits = bytes[start + Long.BYTES + 1];
    int numberBits = bytes[start + Long.BYTES + 2];
    into[before] = (long) WORDS.get(bytes, start);
    long hash = into[before] >>> Postings.NUMBER_BITS;
    int bit = 8 * (start + HEAD_BYTES);
    for (int at = before + 1; at < after; at++) {
      long word = (long) WORDS.get(bytes, bit >>> 3) >>> (bit & 7);
      int zeros = Long.numberOfTrailingZeros(word);
      int width = zeros == ZEROS_MAX ? HASH_BITS : lowBits;
      hash += (long) (zeros & ZEROS_MAX - 1) << lowBits | word >>> zeros + 1 & (1L << width) - 1;
      bit += zeros + 1 + width;
      long number = (long) WORDS.get(bytes, bit >>> 3) >>> (bit & 7) & (1L << numberBits) - 1;
      bit += numberBits;
      into[at] = hash << Postings.NUMBER_BITS | number;
    }
    return after;
  }

  /** Looks a posting up in whole pages that are in memory. */
  static boolean contains(byte[] pages, long posting) {
    int size = ChecksummedPages.CONTENT_BYTES;
    int low = 0;
    for (int high = pages.length / size; high - low > 1; ) {
      int middle = (low + high) >>> 1;
      boolean isBefore = posting < (long) WORDS.get(pages, middle * size);
      low = isBefore ? low : middle;
      high = isBefore ? middle : high;
    }
    long[] postings = new long[POSTINGS_MAX];
    int count =
        read(Arrays.copyOfRange(pages, low * size, (low + 1) * size + SLACK), 0, postings, 0);
    return Arrays.binarySearch(postings, 0, count, posting) >= 0;
  }

  private static int widthOf(long number) {
    return Long.SIZE - Long.numberOfLeadingZeros(number);
  }
}
