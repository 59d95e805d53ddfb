package io.causeline.engine.slice.link;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Some positions of one piece, in order. */
final class Positions {
  /** Flags are read so many at a time. */
  static final int BLOCK = Long.SIZE;

  private static final long LOW_BITS = 0x0101_0101_0101_0101L;

  /** A product with this has the lowest bits of all eight bytes in its highest byte. */
  private static final long GATHER = 0x0102_0408_1020_4080L;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  int[] at = new int[0];
  int count;

  void clear(int room) {
    if (at.length <= room) {
      at = new int[2 * room + 1];
    }
    count = 0;
  }

  /** The condition is 0 or 1, so that it takes no branch. */
  void addIf(int wanted, int position) {
    at[count] = position;
    count += wanted;
  }

  /**
   * Becomes the list of the records that have a flag.
   *
   * @param flags a byte for each record from {@code start}, and then a {@link #BLOCK} of zeros
   */
  void select(byte[] flags, int flag, int start, int records) {
    clear(records);
    int[] into = at;
    int found = 0;
    for (int first = 0; first < records; first += BLOCK) {
      for (long left = gather(flags, first, flag); left != 0; left &= left - 1) {
        into[found++] = start + first + Long.numberOfTrailingZeros(left);
      }
    }
    count = found;
  }

  static int count(byte[] flags, int flag, int records) {
    int found = 0;
    for (int first = 0; first < records; first += BLOCK) {
      found += Long.bitCount(gather(flags, first, flag));
    }
    return found;
  }

  private static long gather(byte[] flags, int first, int flag) {
    long bits = 0;
    for (int next = 0; next < BLOCK; next += Long.BYTES) {
      long eight = ((long) WORDS.get(flags, first + next) >>> flag) & LOW_BITS;
      bits |= ((eight * GATHER) >>> (Long.SIZE - Byte.SIZE)) << next;
    }
    return bits;
  }
}
