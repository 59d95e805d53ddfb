package io.causeline.cli.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Starts and stops background processes. */
public final class Processes {
  private static final Duration GRACE = Duration.ofSeconds(10);
  private static final int TAIL_LINES = 12;

  private Processes() {}

  public static ProcessBuilder logged(List<String> command, Path log) {
    return new ProcessBuilder(command)
        .redirectInput(new File("/dev/null"))
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
  }

  /** Asks them to end, and kills those that have not after a while. */
  static void stop(List<ProcessHandle> processes) throws InterruptedException {
    processes.forEach(ProcessHandle::destroy);
    awaitEnd(processes);
    kill(processes);
  }

  public static void kill(List<ProcessHandle> processes) throws InterruptedException {
    processes.forEach(ProcessHandle::destroyForcibly);
    awaitEnd(processes);
  }

  private static void awaitEnd(List<ProcessHandle> processes) throws InterruptedException {
    long deadline = System.nanoTime() + GRACE.toNanos();
    // An ended process that no parent has collected still counts as alive, but has no command.
    while (processes.stream().anyMatch(it -> it.isAlive() && it.info().command().isPresent())
        && System.nanoTime() < deadline) {
      Thread.sleep(20);
    }
  }

  public static String tail(Path log) throws IOException {
    List<String> lines =
        new String(Files.readAllBytes(log), StandardCharsets.UTF_8).lines().toList();
    List<String> last = lines.subList(Math.max(0, lines.size() - TAIL_LINES), lines.size());
    return log + " ends:\n" + String.join("\n", last);
  }
}
