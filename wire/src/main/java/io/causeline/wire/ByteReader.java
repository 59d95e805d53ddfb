package io.causeline.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/** Reads what {@link ByteWriter} wrote. Any bad input throws {@link WireException}. */
public final class ByteReader {
  public static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes;
  private int position;

  /** The pages that follow {@link #bytes}, and their length. */
  private Iterator<byte[]> later = Collections.emptyIterator();

  private int laterBytes;

  public ByteReader(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Such a reader only goes forward: its array and position hold only for what it last read. */
  public ByteReader(Pages pages) {
    bytes = new byte[0];
    later = pages.arrays().iterator();
    laterBytes = pages.length();
  }

  public ByteReader reset(byte[] other, int at) {
    // Storing a reference costs the collector's barrier, and it is nearly always the same one.
    if (bytes != other) {
      bytes = other;
    }
    position = at;
    return this;
  }

  /** The whole array that is being read. */
  public byte[] bytes() {
    return bytes;
  }

  public int position() {
    return position;
  }

  public void seek(int at) {
    position = at;
  }

  public int remaining() {
    return bytes.length - position + laterBytes;
  }

  public void skip(int length) {
    if (length > bytes.length - position) {
      turnPages(length);
    }
    position += length;
  }

  /** Has the next so many bytes in one array. */
  private void turnPages(int length) {
    require(length);
    ByteWriter joined = new ByteWriter(length + Pages.PAGE_BYTES);
    joined.raw(bytes, position, bytes.length - position);
    while (joined.size() < length) {
      byte[] page = nextPage();
      joined.raw(page, 0, page.length);
    }
    reset(joined.toArray(), 0);
  }

  private byte[] nextPage() {
    byte[] page = later.next();
    laterBytes -= page.length;
    return page;
  }

  private void require(int length) {
    if (length > remaining()) {
      throw new WireException("input ends too early");
    }
  }

  /** The next so many bytes. The pages that lie wholly in them are shared. */
  public Pages pages(int length) {
    require(length);
    List<byte[]> taken = new ArrayList<>();
    for (int left = length; left > 0; ) {
      if (position == bytes.length) {
        reset(nextPage(), 0);
      }
      int count = Math.min(left, bytes.length - position);
      taken.add(
          count == bytes.length ? bytes : Arrays.copyOfRange(bytes, position, position + count));
      position += count;
      left -= count;
    }
    return new Pages(taken);
  }

  public int int8() {
    if (position >= bytes.length) {
      turnPages(1);
    }
    return bytes[position++] & 0xFF;
  }

  public long int64() {
    skip(Long.BYTES);
    return Long.reverseBytes((long) WORDS.get(bytes, position - Long.BYTES));
  }

  /** Numbers vary in length at random, so a loop over their bytes would often be mispredicted. */
  public long varint() {
    long word = position <= bytes.length - Long.BYTES ? (long) WORDS.get(bytes, position) : -1;
    long ends = ~word & 0x8080_8080_8080_8080L;
    if (ends == 0) {
      return varintByBytes();
    }
    position += Long.numberOfTrailingZeros(ends) + 1 >>> 3;
    long bits = word & (ends ^ ends - 1);
    bits = bits & 0x007F_007F_007F_007FL | (bits & 0x7F00_7F00_7F00_7F00L) >>> 1;
    bits = bits & 0x0000_3FFF_0000_3FFFL | (bits & 0x3FFF_0000_3FFF_0000L) >>> 2;
    return bits & 0x0FFF_FFFFL | bits >>> 32 << 28;
  }

  private long varintByBytes() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = (byte) int8();
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new WireException("a number is too long");
  }

  public long signed() {
    long zigzag = varint();
    return zigzag >>> 1 ^ -(zigzag & 1);
  }

  /** A varint that is an int and not negative. */
  public int count() {
    if (position < bytes.length && bytes[position] >= 0) {
      return bytes[position++];
    }
    long value = varint();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new WireException("a count is out of range");
    }
    return (int) value;
  }

  public <T> T oneOf(T[] choices) {
    int index = count();
    if (index >= choices.length) {
      throw new WireException("unknown choice " + index);
    }
    return choices[index];
  }

  /** Fills part of an array with what {@link ByteWriter#words} wrote. */
  public void words(long[] into, int from, int count) {
    skip(Math.multiplyExact(count, Long.BYTES));
    ByteBuffer.wrap(bytes, position - count * Long.BYTES, count * Long.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .get(into, from, count);
  }

  public byte[] blob() {
    int length = count();
    skip(length);
    return Arrays.copyOfRange(bytes, position - length, position);
  }

  public String text() {
    int length = count();
    skip(length);
    return new String(bytes, position - length, length, StandardCharsets.UTF_8);
  }

  public List<String> texts() {
    return list(ByteReader::text);
  }

  /** A count, then that many items of at least a byte each. */
  public <T> List<T> list(Function<ByteReader, T> item) {
    List<T> items = new ArrayList<>();
    for (int left = count(); left > 0; left--) {
      items.add(item.apply(this));
    }
    return List.copyOf(items);
  }
}
