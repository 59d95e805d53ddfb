package io.causeline.cli.cluster;

import io.causeline.api.Refusal;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Size;
import io.causeline.monitor.Monitor;
import io.causeline.monitor.MonitorConfig;
import io.causeline.monitor.OptimisingCompiler;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.wire.protocol.Credentials.Access;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.Security;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "monitor", description = "Run one monitor in the foreground.")
public final class MonitorCommand implements Callable<Integer> {
  static final String WEBHOOKS = "CAUSELINE_WEBHOOKS";

  @Option(names = "--dir", paramLabel = "D", required = true, description = "Its data folder.")
  Path dir;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      required = true,
      description = "Where others reach it. It uses this port and the next three.")
  MonitorAddress address;

  @Option(
      names = "--cluster",
      paramLabel = "HOST:PORT",
      split = ",",
      required = true,
      description = "The cluster's first monitors, the same on each. Default: $CAUSELINE_CLUSTER.")
  List<MonitorAddress> members;

  @Option(
      names = "--bind",
      paramLabel = "HOST",
      description = "Where it listens. Default: the host of --address.")
  @Nullable String bind;

  @Option(
      names = "--credentials",
      paramLabel = "FOLDER",
      description =
          "A monitor's credentials; needed off loopback. Default: $CAUSELINE_CREDENTIALS.")
  @Nullable Path credentials;

  @Option(
      names = "--log-size",
      paramLabel = "SIZE",
      converter = Size.class,
      description = "The most disk for recent records. Default: 8g.")
  long logBytes = MonitorConfig.DEFAULT_LOG_BYTES;

  @Option(
      names = "--log-minutes",
      paramLabel = "N",
      description = "How long to keep recent records, within --log-size. Default: 10.")
  int logMinutes = (int) MonitorConfig.DEFAULT_LOG_AGE.toMinutes();

  @Option(
      names = "--archive-size",
      paramLabel = "SIZE",
      converter = Size.class,
      description = "The most disk for the records around old events. Default: 8g.")
  long archiveBytes = MonitorConfig.DEFAULT_ARCHIVE_BYTES;

  @Option(
      names = "--archive-hours",
      paramLabel = "N",
      description =
          "How long to keep old records, within --archive-size. 0 keeps none. Default: 48.")
  int archiveHours = (int) MonitorConfig.DEFAULT_ARCHIVE_AGE.toHours();

  @Option(
      names = "--archive-copies",
      paramLabel = "N",
      description = "How many monitors keep each old record, from 1 to 3. Default: 3.")
  int archiveCopies = MonitorState.COPIES;

  @Option(
      names = "--state-size",
      paramLabel = "SIZE",
      converter = Size.class,
      description = "The most disk for open matches and look-backs. Default: 16g.")
  long stateBytes = MonitorConfig.DEFAULT_STATE_BYTES;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Threads for checking. Default: one a core, at most 16.")
  int threads = MonitorConfig.defaultThreads();

  @Option(
      names = "--webhook",
      paramLabel = "URL",
      split = " ",
      defaultValue = "${env:" + WEBHOOKS + "}",
      description =
          "Post reports and gaps here; the same on each monitor. Default: $" + WEBHOOKS + ".")
  List<URI> webhooks = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    OptimisingCompiler.lowerPriority();
    // The JDK would take a returning monitor's name to be missing for another 10 s. No JVM option
    // overrides this property.
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    // gRPC logs through the JDK, and tells of its native code at every start.
    Logger.getLogger("").setLevel(Level.WARNING);
    // It also prints dozens of stack traces a second while a monitor's name does not resolve.
    AtomicLong warnings = new AtomicLong();
    for (Handler console : Logger.getLogger("").getHandlers()) {
      console.setFilter(
          warning ->
              !String.valueOf(warning.getMessage()).contains("Failed to resolve name")
                  || Long.bitCount(warnings.incrementAndGet()) == 1);
    }
    Monitor monitor;
    try {
      monitor = Monitor.start(checkedConfig());
    } catch (IllegalArgumentException e) {
      throw Refusal.badInput(String.valueOf(e.getMessage()));
    }
    monitor.ownProcess();
    Runtime.getRuntime().addShutdownHook(new Thread(monitor::close));
    Out.line(runningLine(address));
    if (!members.contains(address)) {
      Out.line(
          "--cluster does not list it, so it takes part only after 'monitors add' or 'replace'");
    }
    new CountDownLatch(1).await();
    return Exit.OK;
  }

  /** Printed once the monitor listens on all its ports. */
  static String runningLine(MonitorAddress address) {
    return "Monitor " + address + " is running";
  }

  private MonitorConfig checkedConfig() throws IOException {
    String host = Objects.requireNonNullElse(bind, address.host());
    MonitorConfig config =
        new MonitorConfig(
            dir,
            address,
            host,
            members,
            credentials,
            webhooks,
            logBytes,
            Duration.ofMinutes(logMinutes),
            archiveBytes,
            Duration.ofHours(archiveHours),
            archiveCopies,
            stateBytes,
            threads);
    if (credentials != null) {
      RoleFolder.require(Access.MONITOR, credentials);
      RoleFolder.load(credentials).requireUsableKey();
    }
    Ports.requireFree(InetAddress.getByName(host), address.port(), MonitorAddress.PORTS);
    return config;
  }
}
