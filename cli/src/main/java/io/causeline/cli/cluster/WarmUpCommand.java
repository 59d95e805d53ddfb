package io.causeline.cli.cluster;

import io.causeline.api.Refusal;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.monitor.net.MonitorAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/**
 * Runs a monitor through its start, a load and a takeover, and has its JVM save the classes that it
 * loaded. JDK 25's AOT cache lost to that. See journal/decisions/warm-starts.md.
 */
@Command(
    name = "warm-up",
    description = "Make a cache in this installation, from which its monitors start sooner.")
public final class WarmUpCommand implements Callable<Integer> {
  /** Monitors take these options if the file exists. The script {@code causeline} names it too. */
  static final String OPTIONS_FILE = "warm.options";

  private static final String CACHE_FILE = "warm.cache";
  private static final int MONITORS = 3;
  private static final int HEAP_MIB = 512;
  private static final long TAKEOVER_AFTER_MILLIS = 15_000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!Files.isWritable(Home.file(""))) {
      throw Refusal.badInput("the cache goes into " + Home.file("") + ", which is not writable");
    }
    Files.deleteIfExists(Home.file(OPTIONS_FILE));
    int port = Ports.findFree(MONITORS * MonitorAddress.PORTS);
    var layout =
        new LocalCluster.Layout(LocalCluster.FORMAT, MONITORS, port, HEAP_MIB, true, List.of());
    LocalCluster cluster = ScratchCluster.create("warm-up", layout, () -> {});
    Path made = cluster.dir().resolve(CACHE_FILE);
    train(cluster, "-XX:ArchiveClassesAtExit=" + made);
    if (!Files.exists(made)) {
      throw Refusal.unavailable("the JVM made no cache: " + cluster.monitor(0).lastWords());
    }
    // Running monitors have the old file mapped, so it is replaced and not written over.
    Path cache = Files.move(made, Home.file(CACHE_FILE), StandardCopyOption.REPLACE_EXISTING);
    Path options =
        Files.writeString(
            Home.file(OPTIONS_FILE), "\"-XX:SharedArchiveFile=%s\"%n".formatted(cache));
    for (Path file : List.of(cache, options)) {
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    }
    Out.line("Monitors of this installation and this JDK now start from " + cache);
    return Exit.OK;
  }

  private static void train(LocalCluster cluster, String savingOption)
      throws IOException, InterruptedException {
    cluster.startOnAnyPorts(
        monitor -> monitor.equals(cluster.monitor(0)) ? List.of(savingOption) : List.of());
    Path dir = cluster.dir();
    Path log = dir.resolve("sim.log");
    List<String> sim =
        List.of(
            "sim",
            "--dir=" + dir,
            "--truth=" + dir.resolve("truth"),
            "--nodes=10",
            "--rate=30000",
            "--seconds=15",
            "--bug-rate=0.01");
    Process load = Processes.logged(Home.causeline(List.of("-Xmx512m"), sim), log).start();
    Thread.sleep(TAKEOVER_AFTER_MILLIS);
    cluster.monitor(1).process().ifPresent(ProcessHandle::destroyForcibly);
    // A load that a slow machine could not hold has trained the monitor all the same.
    load.waitFor();
    ProcessHandle trained =
        cluster.monitor(0).process().orElseThrow(() -> Refusal.unavailable("a monitor stopped"));
    trained.destroy();
    trained.onExit().join();
  }
}
