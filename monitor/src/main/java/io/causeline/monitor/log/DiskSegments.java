package io.causeline.monitor.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * One file for each segment. Nothing is synced: two other monitors hold every acknowledged batch.
 */
public final class DiskSegments implements SegmentFiles {
  private static final String SUFFIX = ".batches";

  private final Path folder;

  public DiskSegments(Path folder) throws IOException {
    this.folder = Files.createDirectories(folder);
  }

  @Override
  public List<Long> list() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("\\d{1,10}\\" + SUFFIX))
          .map(name -> Long.parseLong(name.replace(SUFFIX, "")))
          .sorted()
          .toList();
    }
  }

  @Override
  public void write(long segment, int offset, ByteBuffer bytes) throws IOException {
    try (FileChannel file = FileChannel.open(path(segment), CREATE, WRITE)) {
      for (long at = offset; bytes.hasRemaining(); ) {
        at += file.write(bytes, at);
      }
    }
  }

  @Override
  public void read(long segment, int offset, ByteBuffer into) throws IOException {
    try (FileChannel file = FileChannel.open(path(segment))) {
      int start = into.position();
      int count = 0;
      while (into.hasRemaining() && count >= 0) {
        count = file.read(into, (long) offset + into.position() - start);
      }
    }
  }

  @Override
  public void delete(long segment) throws IOException {
    Files.deleteIfExists(path(segment));
  }

  private Path path(long segment) {
    return folder.resolve(segment + SUFFIX);
  }
}
