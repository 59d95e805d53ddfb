package io.causeline.engine.state;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.WireException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Packs the words of a checkpoint's rows against recent ones. One packer writes all the rows, and a
 * new one reads them in the same order. Each word is a tag, and some of its low bytes:
 *
 * <pre>
 * 128 + place   none    it was seen lately, as heads, uses and a key's actors mostly were
 *  64 + place   three   its high bytes were, as those of clocks and records mostly were
 *  0 to 8       so many
 * </pre>
 */
public final class WordPacker {
  private static final int SAME_BITS = 7;
  private static final int NEAR_BITS = 6;
  private static final int SAME = 1 << SAME_BITS;
  private static final int NEAR = 1 << NEAR_BITS;
  private static final int NEAR_BYTES = 3;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final long[] same = new long[SAME];
  private final long[] near = new long[NEAR];
  private byte[] packed = new byte[0];

  /** Which form a word takes cannot be foreseen, so masks stand in for branches. */
  public void write(ByteWriter out, long[] words, int count) {
    if (packed.length < (1 + Long.BYTES) * count) {
      packed = new byte[2 * (1 + Long.BYTES) * count];
    }
    byte[] bytes = packed;
    int end = 0;
    for (int at = 0; at < count; at++) {
      long word = words[at];
      int samePlace = samePlace(word);
      int nearPlace = nearPlace(word);
      int length = (Long.SIZE + 7 - Long.numberOfLeadingZeros(word)) >>> 3;
      int isNew = maskIfNotZero(same[samePlace] ^ word);
      int isFar = maskIfNotZero((near[nearPlace] ^ word) >>> (Byte.SIZE * NEAR_BYTES));
      bytes[end] = (byte) choose(isNew, choose(isFar, length, NEAR | nearPlace), SAME | samePlace);
      WORDS.set(bytes, end + 1, word);
      end += 1 + (isNew & choose(isFar, length, NEAR_BYTES));
      same[samePlace] = word;
      near[nearPlace] = word;
    }
    out.varint(end).raw(bytes, 0, end);
  }

  void read(ByteReader in, long[] words, int count) {
    int stored = in.count();
    in.skip(stored);
    if (packed.length < stored + 1 + Long.BYTES) {
      packed = new byte[2 * (stored + 1 + Long.BYTES)];
    }
    byte[] bytes = packed;
    System.arraycopy(in.bytes(), in.position() - stored, bytes, 0, stored);
    for (int at = 0, end = 0; at < count; at++) {
      int tag = Byte.toUnsignedInt(bytes[end]);
      int length = tag >= SAME ? 0 : tag >= NEAR ? NEAR_BYTES : tag;
      if (length > Long.BYTES || end + 1 + length > stored) {
        throw new WireException("a checkpoint has a damaged row");
      }
      long high = tag >= SAME ? same[tag - SAME] : tag >= NEAR ? near[tag - NEAR] : 0;
      long low = length == Long.BYTES ? -1 : (1L << (Byte.SIZE * length)) - 1;
      long word = (high & ~low) | ((long) WORDS.get(bytes, end + 1) & low);
      end += 1 + length;
      words[at] = word;
      same[samePlace(word)] = word;
      near[nearPlace(word)] = word;
    }
  }

  private static int samePlace(long word) {
    return hash(word, SAME_BITS);
  }

  private static int nearPlace(long word) {
    return hash(word >>> (Byte.SIZE * NEAR_BYTES), NEAR_BITS);
  }

  private static int hash(long word, int bits) {
    return (int) ((word * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - bits));
  }

  private static int maskIfNotZero(long bits) {
    return (int) ((bits | -bits) >> (Long.SIZE - 1));
  }

  private static int choose(int mask, int ifSet, int ifClear) {
    return (ifSet & mask) | (ifClear & ~mask);
  }
}
