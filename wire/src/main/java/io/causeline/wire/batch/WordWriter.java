package io.causeline.wire.batch;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.Arrays;

/**
 * Gathers bytes in words, with the first byte lowest. Writing bytes one by one and reading them
 * back as words would stall the processor.
 */
public final class WordWriter {
  private long[] words = new long[16];
  private int size;

  /** The bytes so far, and then zeros up to the end of a word. */
  public long[] words() {
    return words;
  }

  public int wordCount() {
    return (size + Long.BYTES - 1) >>> 3;
  }

  public void clear() {
    size = 0;
    words[0] = 0;
  }

  /** As {@link ByteWriter#varint}, for a number of up to 56 bits. It takes no branch. */
  void shortVarint(long number) {
    long bits = (number & 0x0FFF_FFFFL) | (number >>> 28) << 32;
    bits = (bits & 0x0000_3FFF_0000_3FFFL) | (bits & 0x0FFF_C000_0FFF_C000L) << 2;
    bits += bits & 0x3F80_3F80_3F80_3F80L;
    int before = (Long.SIZE - 1 - Long.numberOfLeadingZeros(bits | 1)) >>> 3;
    add(bits | (0x8080_8080_8080_8080L & lowBytes(before)), before + 1);
  }

  public void raw(ByteWriter source) {
    raw(Arrays.copyOf(source.bytes(), source.size() + Long.BYTES), 0, source.size());
  }

  /** The array must have a further word after the bytes. */
  void raw(byte[] source, int from, int to) {
    int at = from;
    for (; to - at >= Long.BYTES; at += Long.BYTES) {
      add((long) ByteReader.WORDS.get(source, at), Long.BYTES);
    }
    add((long) ByteReader.WORDS.get(source, at) & lowBytes(to - at), to - at);
  }

  private void add(long bytes, int count) {
    int word = size >>> 3;
    int shift = (size & 7) * Byte.SIZE;
    if (word + 1 >= words.length) {
      words = Arrays.copyOf(words, 2 * words.length);
    }
    words[word] |= bytes << shift;
    words[word + 1] = bytes >>> 1 >>> (Long.SIZE - 1 - shift);
    size += count;
  }

  private static long lowBytes(int count) {
    return (1L << (Byte.SIZE * count)) - 1;
  }
}
