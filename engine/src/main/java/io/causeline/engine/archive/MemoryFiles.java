package io.causeline.engine.archive;

import io.causeline.engine.host.ArchiveFiles;
import io.causeline.wire.ByteWriter;
import java.io.EOFException;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** An archive on the heap, for an engine that has no disk. */
public final class MemoryFiles implements ArchiveFiles {
  private final Map<String, ByteWriter> files = new HashMap<>();

  @Override
  public Map<String, Long> list() {
    Map<String, Long> sizes = new TreeMap<>();
    files.forEach((name, content) -> sizes.put(name, (long) content.size()));
    return sizes;
  }

  @Override
  public void append(String name, byte[] bytes, int length) {
    files.computeIfAbsent(name, unused -> new ByteWriter(length)).raw(bytes, 0, length);
  }

  @Override
  public void read(String name, long offset, byte[] into, int length) throws IOException {
    ByteWriter content = files.get(name);
    if (content == null || offset + length > content.size()) {
      throw new EOFException(name + " ends too early");
    }
    System.arraycopy(content.bytes(), (int) offset, into, 0, length);
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }
}
