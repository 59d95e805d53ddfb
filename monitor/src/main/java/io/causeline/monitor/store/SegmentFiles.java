package io.causeline.monitor.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** The disk under a {@link PieceStore}. Any call may be slow or fail. */
public interface SegmentFiles {

  /** The segments that are stored, oldest first. */
  List<Long> list() throws IOException;

  /**
   * When bytes go through the system's file cache. Filling that costs processor time, and the
   * ledger's syncs wait behind what it has yet to write. See journal/decisions/file-cache.md.
   */
  enum Caching {
    NEVER,
    WHILE_THE_DISK_KEEPS_UP,
    ALWAYS
  }

  /** It holds for what is written from now on. Call it on the thread that writes. */
  void cache(Caching when);

  /** Whether more segments would take no room from anything else that the monitor stores. */
  boolean hasRoomToSpare();

  /** How much more a backlog could take of the disk now. The archive gives way well before. */
  long bytesForBacklog();

  void write(long segment, int offset, ByteBuffer bytes) throws IOException;

  /** Fills {@code into}, or stops at the segment's end. */
  void read(long segment, int offset, ByteBuffer into) throws IOException;

  void delete(long segment) throws IOException;
}
