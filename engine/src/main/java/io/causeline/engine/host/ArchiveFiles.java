package io.causeline.engine.host;

import java.io.IOException;
import java.util.Map;

/** The disk under a monitor's old slices. One thread calls it, and any call may be slow or fail. */
public interface ArchiveFiles {

  /**
   * How the disk stands.
   *
   * @param spareBytes how much the archive may grow. Below 0, it should give up that much
   * @param takesWrites false if what is left is needed for reports and recent batches
   */
  record Room(long spareBytes, boolean takesWrites) {
    public static final Room PLENTY = new Room(Long.MAX_VALUE / 2, true);
  }

  default Room room() {
    return Room.PLENTY;
  }

  /** How much the archive must give up at once, so that the ledger can copy its database. */
  default long owedBytes() {
    return 0;
  }

  /** The size of each file, by name. */
  Map<String, Long> list() throws IOException;

  /** Adds the first bytes of an array to a file, which it makes if need be. */
  void append(String name, byte[] bytes, int length) throws IOException;

  /** Fills the first bytes of an array. It throws {@link java.io.EOFException} if they are gone. */
  void read(String name, long offset, byte[] into, int length) throws IOException;

  void delete(String name) throws IOException;
}
