package io.causeline.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The cluster of a demo, a gate or a benchmark, which ends with the command and leaves nothing
 * behind.
 */
public final class ScratchCluster {
  public static final int MONITORS = 5;

  private ScratchCluster() {}

  /** Lays out five monitors. */
  public static LocalCluster create(
      String name, int port, long heapMib, boolean tls, Runnable beforeEnd) throws IOException {
    var layout =
        new LocalCluster.Layout(LocalCluster.FORMAT, MONITORS, port, heapMib, tls, List.of());
    return create(name, layout, beforeEnd);
  }

  /** At exit, {@code beforeEnd} runs, and then every process that this one started is killed. */
  public static LocalCluster create(String name, LocalCluster.Layout layout, Runnable beforeEnd)
      throws IOException {
    // The JVM's own temporary folder takes no notice of TMPDIR.
    String chosen = System.getenv().getOrDefault("TMPDIR", "");
    Path parent = Path.of(chosen.isEmpty() ? System.getProperty("java.io.tmpdir") : chosen);
    Path dir =
        Files.createTempDirectory(
            Files.createDirectories(parent).toRealPath(), "causeline-" + name);
    LocalCluster cluster = LocalCluster.save(dir, layout);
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
      Processes.kill(ProcessHandle.current().descendants().toList());
      cluster.delete();
    } catch (IOException | InterruptedException e) {
      System.err.println("could not remove " + cluster.dir() + ": " + e.getMessage());
    }
  }
}
