package io.causeline.bench.engine;

import io.causeline.engine.host.ArchiveFiles;
import io.causeline.monitor.store.DiskArchive;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** The monitors' archives, in a temporary folder that goes when the benchmark ends. */
final class Archives implements IntFunction<ArchiveFiles> {
  /** What all of them may take. */
  static final long BYTES = 4L << 30;

  private final Path folder;

  Archives() throws IOException {
    folder = Files.createTempDirectory("causeline-bench");
    Runtime.getRuntime().addShutdownHook(new Thread(this::delete));
  }

  @Override
  public ArchiveFiles apply(int monitor) {
    return new DiskArchive(folder.resolve(Integer.toString(monitor)), 1);
  }

  long megabytes() throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.mapToLong(file -> file.toFile().length()).sum() >> 20;
    }
  }

  private void delete() {
    try (Stream<Path> files = Files.walk(folder)) {
      files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
