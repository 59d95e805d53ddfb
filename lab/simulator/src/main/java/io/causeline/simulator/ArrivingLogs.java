package io.causeline.simulator;

import io.causeline.truth.Truth;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;

/**
 * One machine's logs at the collector. Each is marked as cut until the machine has sent its end.
 */
final class ArrivingLogs implements AutoCloseable {
  private final Path folder;
  private final Map<Integer, FileChannel> files = new HashMap<>();
  private final Map<Integer, Long> wholeThrough = new HashMap<>();

  ArrivingLogs(Path folder) {
    this.folder = folder;
  }

  /** A piece of no bytes says that the log ends with a whole record. */
  void append(int node, ByteBuffer piece) throws IOException {
    FileChannel file = files.get(node);
    if (file == null) {
      file =
          FileChannel.open(
              Truth.file(folder, node), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
      files.put(node, file);
      Files.createFile(Truth.cutMark(Truth.file(folder, node)));
    }
    if (!piece.hasRemaining()) {
      wholeThrough.put(node, file.position());
    }
    while (piece.hasRemaining()) {
      file.write(piece);
    }
  }

  void markWhole() throws IOException {
    for (int node : files.keySet()) {
      Files.delete(Truth.cutMark(Truth.file(folder, node)));
    }
  }

  /** Drops what came after a log's last whole record. */
  @Override
  public void close() throws IOException {
    for (var file : files.entrySet()) {
      file.getValue().truncate(wholeThrough.getOrDefault(file.getKey(), 0L)).close();
    }
  }
}
