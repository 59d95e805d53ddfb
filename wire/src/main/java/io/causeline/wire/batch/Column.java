package io.causeline.wire.batch;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.WireException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A list of numbers that is packed at one width in bits.
 *
 * <pre>
 * count                       nothing follows a 0
 * least                       it is taken off each number
 * byte    width, and a flag if the numbers are in zigzag form because one is negative
 * wider                       how many numbers need more than that width
 * [byte]  how many more bits those get, or 0
 * bits    each number's low bits
 * [bits]  which are wider: their places, or one bit for each number if that is less
 * [bits]  their high bits; after that 0, as a column of their own
 * </pre>
 *
 * Each run of bits is filled up to a byte. Bits are read a word at a time, so at least {@link
 * #SLACK} bytes must follow a column.
 */
final class Column {
  static final int SLACK = Long.BYTES;

  private static final int ZIGZAG = 0x80;

  /** A wider number could reach into a ninth byte, so it gets a whole word. */
  private static final int SHIFTED_WIDTH_MAX = 57;

  /** So often the high bits may be a column again. */
  private static final int NESTING_MAX = 2;

  /** Fewer would not make up for a column's first bytes. */
  private static final int NESTED_BITS_MIN = 512;

  long[] numbers = new long[16];
  int count;
  private @Nullable Column highs;

  void add(long number) {
    if (count == numbers.length) {
      numbers = Arrays.copyOf(numbers, count + count / 2);
    }
    numbers[count++] = number;
  }

  /** Writes the numbers and forgets them. */
  void pack(ByteWriter out) {
    pack(out, NESTING_MAX);
  }

  private void pack(ByteWriter out, int nesting) {
    int size = count;
    count = 0;
    out.varint(size);
    if (size == 0) {
      return;
    }
    long[] all = numbers;
    long least = Long.MAX_VALUE;
    for (int at = 0; at < size; at++) {
      least = all[at] < least ? all[at] : least;
    }
    boolean zigzag = least < 0;
    int[] ofWidth = new int[Long.SIZE + 1];
    long any = 0;
    for (int at = 0; at < size; at++) {
      long number = zigzag ? all[at] << 1 ^ all[at] >> 63 : all[at] - least;
      all[at] = number;
      any |= number;
      ofWidth[widthOf(number)]++;
    }
    int widest = widthOf(any);
    int width = cheapestWidth(ofWidth, widest, size, nesting > 0);
    int wider = 0;
    for (int more = width + 1; more <= widest; more++) {
      wider += ofWidth[more];
    }
    out.varint(zigzag ? 0 : least).int8(width | (zigzag ? ZIGZAG : 0)).varint(wider);
    if (wider == 0) {
      packBits(all, size, width, out);
    } else {
      boolean nests =
          nesting > 0
              && bitsOfHighs(ofWidth, width, widest, wider) < (long) wider * (widest - width);
      packBits(all, size, width, out.int8(nests ? 0 : widest - width));
      packPlaces(size, wider, width, out);
      if (nests) {
        count = wider;
        pack(out, nesting - 1);
      } else {
        packBits(all, wider, widest - width, out);
      }
    }
  }

  private static int cheapestWidth(int[] ofWidth, int widest, int size, boolean mayNest) {
    if (widest > SHIFTED_WIDTH_MAX) {
      return Long.SIZE;
    }
    int best = widest;
    long bestBits = (long) size * widest;
    int wider = 0;
    for (int width = widest - 1; width >= 0; width--) {
      wider += ofWidth[width + 1];
      long bits =
          bitsOfLows(size, width, wider)
              + (mayNest
                  ? bitsOfHighs(ofWidth, width, widest, wider)
                  : (long) wider * (widest - width));
      if (bits < bestBits) {
        bestBits = bits;
        best = width;
      }
    }
    return best;
  }

  /** What the bits above a width take, as they are or as a column, whichever is less. */
  private static long bitsOfHighs(int[] ofWidth, int low, int widest, int size) {
    long best = (long) size * (widest - low);
    int wider = 0;
    for (int width = best < NESTED_BITS_MIN ? low : widest - 1; width > low; width--) {
      wider += ofWidth[width + 1];
      long bits = bitsOfLows(size, width - low, wider) + (long) wider * (widest - width);
      // It is slower to read, so it must save something beyond its own first bytes.
      best = Math.min(best, bits + Long.SIZE + size / 4);
    }
    return best;
  }

  /** With the places of the wider ones, one more byte, and what fills two more runs of bits up. */
  private static long bitsOfLows(int size, int width, int wider) {
    return (long) size * width + Math.min(size, (long) wider * widthOf(size)) + 2 * Byte.SIZE;
  }

  /** It leaves the wider numbers' high bits at the start of the array. */
  private void packPlaces(int size, int wider, int width, ByteWriter out) {
    long[] all = numbers;
    boolean listed = isListed(size, wider);
    long[] places = new long[listed ? wider + 1 : (size + 7) / 8];
    int found = 0;
    for (int at = 0; at < size; at++) {
      long high = all[at] >>> width;
      long isWider = -high >>> 63;
      if (listed) {
        places[found] = at;
      } else {
        places[at >>> 3] |= isWider << (at & 7);
      }
      all[found] = high;
      found += (int) isWider;
    }
    packBits(places, listed ? wider : places.length, listed ? widthOf(size) : Byte.SIZE, out);
  }

  private static void packBits(long[] from, int size, int width, ByteWriter out) {
    long mask = mask(width);
    long word = 0;
    int filled = 0;
    for (int at = 0; at < size; at++) {
      long bits = from[at] & mask;
      word |= bits << filled;
      filled += width;
      if (filled >= Long.SIZE) {
        out.int64(Long.reverseBytes(word));
        filled -= Long.SIZE;
        word = filled == 0 ? 0 : bits >>> width - filled;
      }
    }
    for (; filled > 0; filled -= Byte.SIZE, word >>>= Byte.SIZE) {
      out.int8((int) word);
    }
  }

  /**
   * Reads at most so many numbers. The array then has room for one more than that, so a loop may
   * read it without looking at the count, and {@link #requireUsed} afterwards.
   */
  long[] unpack(ByteReader in, int most) {
    return unpack(in, most, NESTING_MAX);
  }

  private long[] unpack(ByteReader in, int most, int nesting) {
    count = in.count();
    require(count <= most);
    withRoomFor(most);
    if (count > 0) {
      unpackNumbers(in, nesting);
    }
    return numbers;
  }

  private void unpackNumbers(ByteReader in, int nesting) {
    long least = in.varint();
    int flags = in.int8();
    int width = flags & ~ZIGZAG;
    int wider = in.count();
    int highWidth = wider == 0 ? 0 : in.int8();
    require(
        wider <= count
            && (width + highWidth <= SHIFTED_WIDTH_MAX || (width == Long.SIZE && wider == 0)));
    unpackBits(in.bytes(), skipBits(in, count, width), width, least, numbers, count);
    if (wider > 0) {
      unpackWider(in, wider, width, highWidth, nesting);
    }
    if ((flags & ZIGZAG) != 0) {
      long[] all = numbers;
      for (int at = 0; at < count; at++) {
        all[at] = all[at] >>> 1 ^ -(all[at] & 1);
      }
    }
  }

  private static void unpackBits(
      byte[] bytes, int first, int width, long least, long[] into, int size) {
    long mask = mask(width);
    int at = 0;
    int bit = first;
    if (4 * width <= SHIFTED_WIDTH_MAX) {
      for (; at < size - 3; at += 4, bit += 4 * width) {
        long bits = bitsAt(bytes, bit);
        into[at] = least + (bits & mask);
        into[at + 1] = least + ((bits >>>= width) & mask);
        into[at + 2] = least + ((bits >>>= width) & mask);
        into[at + 3] = least + (bits >>> width & mask);
      }
    }
    for (; at < size; at++, bit += width) {
      into[at] = least + (bitsAt(bytes, bit) & mask);
    }
  }

  private void unpackWider(ByteReader in, int wider, int width, int highWidth, int nesting) {
    byte[] bytes = in.bytes();
    long[] all = numbers;
    int size = count;
    boolean listed = isListed(size, wider);
    int placeWidth = widthOf(size);
    int places = skipPlaces(in, size, wider);
    long[] high = unpackHighs(in, wider, highWidth, nesting);
    if (listed) {
      for (int next = 0; next < wider; next++, places += placeWidth) {
        int at = (int) (bitsAt(bytes, places) & mask(placeWidth));
        require(at < size);
        all[at] += high[next] << width;
      }
      return;
    }
    int next = 0;
    for (int first = 0; first < size; first += Long.SIZE) {
      long marks = bitsAt(bytes, places + first) & mask(Math.min(Long.SIZE, size - first));
      require(next + Long.bitCount(marks) <= wider);
      for (; marks != 0; marks &= marks - 1) {
        all[first + Long.numberOfTrailingZeros(marks)] += high[next++] << width;
      }
    }
    require(next == wider);
  }

  private long[] unpackHighs(ByteReader in, int size, int width, int nesting) {
    if (highs == null) {
      highs = new Column();
    }
    if (width == 0) {
      require(nesting > 0);
      highs.unpack(in, size, nesting - 1);
      highs.requireUsed(size);
    } else {
      unpackBits(in.bytes(), skipBits(in, size, width), width, 0, highs.withRoomFor(size), size);
    }
    return highs.numbers;
  }

  private long[] withRoomFor(int most) {
    if (numbers.length <= most) {
      numbers = new long[most + most / 4 + 1];
    }
    return numbers;
  }

  /** Passes over a column, and unpacks none of its numbers. */
  static void skip(ByteReader in) {
    for (int size = in.count(); size > 0; ) {
      in.varint();
      int width = in.int8() & ~ZIGZAG;
      int wider = in.count();
      int highWidth = wider == 0 ? 0 : in.int8();
      skipBits(in, size, width);
      if (wider > 0) {
        skipPlaces(in, size, wider);
        skipBits(in, wider, highWidth);
      }
      size = wider > 0 && highWidth == 0 ? in.count() : 0;
    }
  }

  private static int skipPlaces(ByteReader in, int size, int wider) {
    return isListed(size, wider) ? skipBits(in, wider, widthOf(size)) : skipBits(in, size, 1);
  }

  /** Returns the place of the first of the bits that it passes over. */
  private static int skipBits(ByteReader in, int size, int width) {
    int length = (int) (((long) size * width + 7) / 8);
    if (length + SLACK > in.remaining()) {
      throw new WireException("input ends too early");
    }
    in.skip(length);
    return (in.position() - length) * Byte.SIZE;
  }

  void requireUsed(int used) {
    if (used != count) {
      throw new WireException("a column has another length than its records need");
    }
  }

  private static void require(boolean holds) {
    if (!holds) {
      throw new WireException("a column is malformed");
    }
  }

  private static long bitsAt(byte[] bytes, int bit) {
    return (long) ByteReader.WORDS.get(bytes, bit >>> 3) >>> (bit & 7);
  }

  private static boolean isListed(int size, int wider) {
    return (long) wider * widthOf(size) < size;
  }

  private static int widthOf(long number) {
    return Long.SIZE - Long.numberOfLeadingZeros(number);
  }

  private static long mask(int width) {
    return width == Long.SIZE ? -1 : (1L << width) - 1;
  }
}
