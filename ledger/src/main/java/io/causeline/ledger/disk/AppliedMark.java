package io.causeline.ledger.disk;

import io.causeline.ledger.group.Position;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The furthest position that this disk is known to have held, in a file of its own.
 *
 * <p>RocksDB and Ratis both end a log at its first bad record, and neither can tell damage from a
 * write that a power loss tore. An entry is marked once it is synced, and before any client sees
 * it. So a disk that no longer reaches its mark is damaged, and a torn write always lies beyond the
 * mark.
 */
final class AppliedMark implements AutoCloseable {
  private static final int POSITION_BYTES = 3 * Long.BYTES;
  private static final int BYTES = POSITION_BYTES + Long.BYTES;

  /** A channel would close for good if Ratis interrupted a write. */
  private final RandomAccessFile file;

  private volatile Position position = Position.NONE;

  /**
   * A file that is missing or unreadable proves nothing.
   *
   * @param synced whether each step must outlast a power loss
   */
  AppliedMark(Path path, boolean synced) throws IOException {
    file = new RandomAccessFile(path.toFile(), synced ? "rwd" : "rw");
    ByteBuffer stored = ByteBuffer.allocate(BYTES);
    if (file.read(stored.array()) == BYTES
        && stored.getLong(POSITION_BYTES) == checksum(stored.array())) {
      position = new Position(stored.getLong(), stored.getLong(), stored.getLong());
    }
  }

  Position position() {
    return position;
  }

  synchronized void advanceTo(Position reached) {
    if (reached.compareTo(position) <= 0) {
      return;
    }
    ByteBuffer bytes = ByteBuffer.allocate(BYTES);
    bytes.putLong(reached.generation()).putLong(reached.term()).putLong(reached.index());
    try {
      file.seek(0);
      file.write(bytes.putLong(checksum(bytes.array())).array());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    position = reached;
  }

  void sync() throws IOException {
    file.getFD().sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static long checksum(byte[] bytes) {
    CRC32C sum = new CRC32C();
    sum.update(bytes, 0, POSITION_BYTES);
    return sum.getValue();
  }
}
