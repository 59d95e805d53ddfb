package io.causeline.monitor;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** What Linux has counted of this process and its threads, as lines for {@code bench/phases}. */
final class SpentTime {
  private static final Path PROCESS = Path.of("/proc/self");

  private SpentTime() {}

  static void write(StringBuilder out) {
    out.append("cores ").append(Runtime.getRuntime().availableProcessors()).append('\n');
    if (!Files.exists(PROCESS)) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(PROCESS.resolve("task"))) {
      out.append("process ").append(Files.readString(PROCESS.resolve("stat")));
      out.append("io ").append(Files.readString(PROCESS.resolve("io")).replace('\n', ' '));
      out.append('\n');
      threads.forEach(thread -> writeThread(thread, out));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Its id, the nanoseconds that it ran and that it waited for a core, its wakings, its name. */
  private static void writeThread(Path thread, StringBuilder out) {
    try {
      String times = Files.readString(thread.resolve("schedstat")).strip();
      String name = Files.readString(thread.resolve("comm"));
      out.append("thread ").append(thread.getFileName()).append(' ').append(times);
      out.append(' ').append(name);
    } catch (IOException ignored) {
      // It has just ended.
    }
  }
}
