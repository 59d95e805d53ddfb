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
  private byte[] bytes = new byte[SLACK];

  /** The end of the page that is being filled. */
  private int end;

  private long bit;
  private int count = POSTINGS_MAX;
  private long lastHash;

  /** For about so many postings, of so many slices. */
  PostingPages(long postings, int slices) {
    // The best width is a little less than that of the mean difference.
    lowBits = Math.max(0, HASH_BITS - widthOf(postings + postings / 16));
    numberBits = widthOf(slices - 1L);
  }

  /** Adds the first postings of an array. */
  void add(long[] postings, int size) {
    for (int at = 0; at < size; at++) {
      long hash = postings[at] >>> Postings.NUMBER_BITS;
      long difference = hash - lastHash;
      lastHash = hash;
      int zeros = (int) Math.min(ZEROS_MAX, difference >>> lowBits);
      int width = zeros == ZEROS_MAX ? HASH_BITS : lowBits;
      if (count == POSTINGS_MAX || bit + zeros + 1 + width + numberBits > 8L * end) {
        beginPage(postings[at]);
      } else {
        put(((difference & (1L << width) - 1) << 1 | 1) << zeros, zeros + 1 + width);
        if (numberBits > 0) {
          put(postings[at] & (1L << numberBits) - 1, numberBits);
        }
      }
      bytes[end - Pages.CONTENT_BYTES + Long.BYTES] = (byte) ++count;
    }
  }

  private void put(long bits, int width) {
    int at = (int) (bit >>> 3);
    WORDS.set(bytes, at, bytes[at] & 0xFF | bits << (bit & 7));
    bit += width;
  }

  private void beginPage(long first) {
    if (end + Pages.CONTENT_BYTES + SLACK > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length + Pages.CONTENT_BYTES);
    }
    WORDS.set(bytes, end, first);
    bytes[end + Long.BYTES + 1] = (byte) lowBits;
    bytes[end + Long.BYTES + 2] = (byte) numberBits;
    bit = 8L * (end + HEAD_BYTES);
    end += Pages.CONTENT_BYTES;
    count = 0;
  }

  /** Removes and returns the pages that are full, or at the end all of them. */
  byte[] take(boolean all) {
    int length = all ? end : Math.max(0, end - Pages.CONTENT_BYTES);
    byte[] taken = Arrays.copyOf(bytes, length);
    System.arraycopy(bytes, length, bytes, 0, end - length);
    Arrays.fill(bytes, end - length, end, (byte) 0);
    end -= length;
    bit -= 8L * length;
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

  private static int widthOf(long number) {
    return Long.SIZE - Long.numberOfLeadingZeros(number);
  }
}
