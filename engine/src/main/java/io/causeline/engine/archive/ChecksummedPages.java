package io.causeline.engine.archive;

import io.causeline.engine.host.ArchiveFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Reads and writes files as pages that each end in a checksum. Searches read a few bytes here and
 * there, and take an absence for proof, so damage must never pass for content. An address counts
 * only the bytes of content.
 */
final class ChecksummedPages {
  static final int CONTENT_BYTES = 504;
  private static final int BYTES = CONTENT_BYTES + Long.BYTES;
  private static final int PAGES_AT_ONCE = 2048;

  private final ArchiveFiles files;
  private final CRC32C crc = new CRC32C();
  private byte[] buffer = new byte[0];

  /** Says that a file could not be read. */
  static final class Damage extends IOException {
    private static final long serialVersionUID = 1;
    final String file;

    Damage(String file, String what) {
      super(file + " " + what);
      this.file = file;
    }
  }

  ChecksummedPages(ArchiveFiles files) {
    this.files = files;
  }

  /** The address at which the next page would begin, in a file of this size. */
  static long endOf(long fileBytes) {
    return fileBytes / BYTES * CONTENT_BYTES;
  }

  static long roundUp(long address) {
    return (address + CONTENT_BYTES - 1) / CONTENT_BYTES * CONTENT_BYTES;
  }

  static long fileBytes(long end) {
    return roundUp(end) / CONTENT_BYTES * BYTES;
  }

  static ByteBuffer wrap(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Appends the parts from the start of a page on, and returns the start of the next free page. */
  long append(String file, long address, List<ByteBuffer> parts) throws IOException {
    long total = parts.stream().mapToLong(ByteBuffer::remaining).sum();
    long page = address / CONTENT_BYTES;
    int part = 0;
    for (long left = roundUp(total) / CONTENT_BYTES; left > 0; left -= PAGES_AT_ONCE) {
      int count = (int) Math.min(left, PAGES_AT_ONCE);
      ByteBuffer out = bufferFor(count);
      for (int start = 0; start < count * BYTES; start += BYTES) {
        int filled = 0;
        while (filled < CONTENT_BYTES && part < parts.size()) {
          ByteBuffer from = parts.get(part);
          int length = Math.min(CONTENT_BYTES - filled, from.remaining());
          from.get(buffer, start + filled, length);
          filled += length;
          part += from.hasRemaining() ? 0 : 1;
        }
        Arrays.fill(buffer, start + filled, start + CONTENT_BYTES, (byte) 0);
        out.putLong(start + CONTENT_BYTES, check(start, page++));
      }
      files.append(file, buffer, count * BYTES);
    }
    return page * CONTENT_BYTES;
  }

  byte[] read(String file, long address, int length) throws IOException {
    byte[] content = new byte[length];
    read(file, address, content, length);
    return content;
  }

  /** Fills the first bytes of an array. */
  void read(String file, long address, byte[] content, int length) throws IOException {
    long page = address / CONTENT_BYTES;
    int skipped = (int) (address % CONTENT_BYTES);
    for (int filled = 0; filled < length; ) {
      int count = (int) Math.min(roundUp(skipped + length - filled) / CONTENT_BYTES, PAGES_AT_ONCE);
      ByteBuffer in = bufferFor(count);
      try {
        files.read(file, page * BYTES, buffer, count * BYTES);
      } catch (EOFException shorter) {
        throw new Damage(file, "is cut short");
      }
      for (int start = 0; start < count * BYTES; start += BYTES) {
        if (in.getLong(start + CONTENT_BYTES) != check(start, page++)) {
          throw new Damage(file, "is damaged");
        }
        int taken = Math.min(CONTENT_BYTES - skipped, length - filled);
        System.arraycopy(buffer, start + skipped, content, filled, taken);
        filled += taken;
        skipped = 0;
      }
    }
  }

  long[] readWords(String file, long address, int count) throws IOException {
    long[] words = new long[count];
    wrap(read(file, address, count * Long.BYTES)).asLongBuffer().get(words);
    return words;
  }

  static ByteBuffer bytesOf(long[] words) {
    ByteBuffer bytes = wrap(new byte[words.length * Long.BYTES]);
    bytes.asLongBuffer().put(words);
    return bytes;
  }

  private ByteBuffer bufferFor(int pages) {
    buffer = buffer.length < pages * BYTES ? new byte[pages * BYTES] : buffer;
    return wrap(buffer);
  }

  private long check(int start, long page) {
    crc.reset();
    crc.update(buffer, start, CONTENT_BYTES);
    return page << Integer.SIZE | crc.getValue();
  }
}
