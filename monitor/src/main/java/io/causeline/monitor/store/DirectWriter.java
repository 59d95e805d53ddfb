package io.causeline.monitor.store;

import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Writes whole blocks past the system's file cache, where the file system allows that. */
final class DirectWriter {
  private static final int BLOCK_BYTES = 4096;
  private static final int CHUNK_BYTES = 1 << 20;

  private final ByteBuffer aligned =
      ByteBuffer.allocateDirect(CHUNK_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES);

  /**
   * Writes all the bytes at an offset. Those before and after the whole blocks go to the open file.
   */
  void write(Path path, FileChannel file, long offset, ByteBuffer bytes) throws IOException {
    long origin = offset - bytes.position();
    int head = Math.min(bytes.remaining(), Math.floorMod(-offset, BLOCK_BYTES));
    writeUpTo(bytes.position() + head, bytes, file, origin);
    writeBlocks(path, origin + bytes.position(), bytes);
    writeUpTo(bytes.limit(), bytes, file, origin);
  }

  /** Writes all the bytes at an offset, through the cache. */
  static void writeCached(FileChannel file, long offset, ByteBuffer bytes) throws IOException {
    writeUpTo(bytes.limit(), bytes, file, offset - bytes.position());
  }

  /** {@code origin} is the place in the file of the buffer's position 0. */
  private static void writeUpTo(int end, ByteBuffer bytes, FileChannel file, long origin)
      throws IOException {
    while (bytes.position() < end) {
      int at = bytes.position();
      bytes.position(at + file.write(bytes.slice(at, end - at), origin + at));
    }
  }

  /** Writes what it can, from the start of a block, and leaves the rest in {@code bytes}. */
  private void writeBlocks(Path path, long offset, ByteBuffer bytes) {
    if (bytes.remaining() < BLOCK_BYTES) {
      return;
    }
    try (FileChannel file = FileChannel.open(path, WRITE, ExtendedOpenOption.DIRECT)) {
      for (long at = offset; bytes.remaining() >= BLOCK_BYTES; ) {
        int length = Math.min(CHUNK_BYTES, bytes.remaining() - bytes.remaining() % BLOCK_BYTES);
        int written =
            file.write(aligned.clear().put(bytes.slice(bytes.position(), length)).flip(), at);
        bytes.position(bytes.position() + written);
        at += written;
      }
    } catch (IOException | UnsupportedOperationException ignored) {
      // The ordinary write of the rest either works, or says what is wrong with the disk.
    }
  }
}
