package io.causeline.wire;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A growing array of varints, big-endian numbers and text. */
public final class ByteWriter {
  private byte[] bytes;
  private int size;

  /** What was written before {@link #bytes}, if this is a paged writer. */
  private @Nullable List<byte[]> earlier;

  public ByteWriter() {
    this(256);
  }

  public ByteWriter(int expectedSize) {
    bytes = new byte[expectedSize];
  }

  /** A writer that begins a new page where another would grow. Read it with {@link #toPages}. */
  public static ByteWriter paged() {
    ByteWriter out = new ByteWriter(Pages.PAGE_BYTES);
    out.earlier = new ArrayList<>();
    return out;
  }

  public Pages toPages() {
    return new Pages(earlier == null ? List.of() : earlier).plus(Pages.copyOf(bytes, 0, size));
  }

  public int size() {
    return size;
  }

  /** The array that holds what has been written, until more is. */
  public byte[] bytes() {
    return bytes;
  }

  public void clear() {
    size = 0;
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** The array, with room for so many more bytes. Call {@link #skip} for those that were put. */
  public byte[] room(int more) {
    reserve(more);
    return bytes;
  }

  public void skip(int count) {
    size += count;
  }

  public ByteWriter int8(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public ByteWriter int64(long value) {
    reserve(Long.BYTES);
    ByteReader.WORDS.set(bytes, size, Long.reverseBytes(value));
    size += Long.BYTES;
    return this;
  }

  public ByteWriter varint(long value) {
    reserve(10);
    byte[] into = bytes;
    int at = size;
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      into[at++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    into[at] = (byte) rest;
    size = at + 1;
    return this;
  }

  public ByteWriter signed(long value) {
    return varint(value << 1 ^ value >> 63);
  }

  public ByteWriter raw(byte[] source, int from, int length) {
    reserve(length);
    System.arraycopy(source, from, bytes, size, length);
    size += length;
    return this;
  }

  public ByteWriter raw(ByteWriter source) {
    return raw(source.bytes, 0, source.size);
  }

  /** Copies longs as they are, which is much quicker than writing each. */
  public ByteWriter words(long[] source, int from, int count) {
    reserve(count * Long.BYTES);
    ByteBuffer.wrap(bytes, size, count * Long.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .put(source, from, count);
    size += count * Long.BYTES;
    return this;
  }

  public ByteWriter blob(byte[] source) {
    return varint(source.length).raw(source, 0, source.length);
  }

  /** Only for a paged writer, which shares the pages. */
  public ByteWriter blob(Pages source) {
    varint(source.length());
    endPage().addAll(source.arrays());
    return this;
  }

  public ByteWriter text(String text) {
    return blob(text.getBytes(StandardCharsets.UTF_8));
  }

  public ByteWriter texts(List<String> texts) {
    varint(texts.size());
    texts.forEach(this::text);
    return this;
  }

  private void reserve(int more) {
    if (size + more > bytes.length) {
      makeRoom(more);
    }
  }

  private void makeRoom(int more) {
    if (earlier == null) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + more));
    } else {
      endPage();
      bytes = more > bytes.length ? new byte[more] : bytes;
    }
  }

  private List<byte[]> endPage() {
    List<byte[]> pages = Objects.requireNonNull(earlier);
    pages.addAll(Pages.copyOf(bytes, 0, size).arrays());
    size = 0;
    return pages;
  }
}
