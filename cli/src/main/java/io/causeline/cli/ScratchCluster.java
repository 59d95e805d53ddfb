package io.causeline.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The cluster of a demo or a benchmark, which ends with the command and leaves nothing behind. */
final class ScratchCluster {
  static final int MONITORS = 5;

  private ScratchCluster() {}

  /** Lays it out. At exit, {@code beforeEnd} runs, and then every child process is killed. */
  static LocalCluster create(String name, int port, long heapMib, boolean tls, Runnable beforeEnd)
      throws IOException {
    Path dir = Files.createTempDirectory("causeline-" + name);
    LocalCluster cluster =
        LocalCluster.save(
            dir,
            new LocalCluster.Layout(LocalCluster.FORMAT, MONITORS, port, heapMib, tls, List.of()));
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  beforeEnd.run();
                  remove(cluster);
                }));
    return cluster;
  }

  private static void remove(LocalCluster cluster) {
    try {
      Processes.kill(ProcessHandle.current().children().toList());
      cluster.delete();
    } catch (IOException | InterruptedException e) {
      System.err.println("could not remove " + cluster.dir() + ": " + e.getMessage());
    }
  }
}
