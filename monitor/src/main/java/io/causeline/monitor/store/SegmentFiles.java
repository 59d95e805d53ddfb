package io.causeline.monitor.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** The disk under a {@link PieceStore}. Any call may be slow or fail. */
public interface SegmentFiles {

  /** The segments that are stored, oldest first. */
  List<Long> list() throws IOException;

  /**
   * Says whether what is written from now on is worth keeping in the system's file cache. Filling
   * that costs processor time, above all in a virtual machine. Call it on the thread that writes.
   */
  void cache(boolean worthIt);

  /** Whether more segments would take no room from anything else that the monitor stores. */
  boolean hasRoomToSpare();

  void write(long segment, int offset, ByteBuffer bytes) throws IOException;

  /** Fills {@code into}, or stops at the segment's end. */
  void read(long segment, int offset, ByteBuffer into) throws IOException;

  void delete(long segment) throws IOException;
}
