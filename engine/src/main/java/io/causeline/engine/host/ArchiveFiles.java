package io.causeline.engine.host;

import java.io.IOException;
import java.util.Map;

/** The disk under a monitor's old slices. One thread calls it, and any call may be slow or fail. */
public interface ArchiveFiles {

  /** Says that the disk has no more room for the archive. */
  final class NoRoom extends IOException {
    private static final long serialVersionUID = 1;

    public NoRoom(String message) {
      super(message);
    }
  }

  /** The size of each file, by name. */
  Map<String, Long> list() throws IOException;

  /** Adds the first bytes of an array to a file, which it makes if need be. */
  void append(String name, byte[] bytes, int length) throws IOException;

  /** Fills the first bytes of an array. It throws {@link java.io.EOFException} if they are gone. */
  void read(String name, long offset, byte[] into, int length) throws IOException;

  void delete(String name) throws IOException;
}
