package io.causeline.monitor;

import com.sun.management.OperatingSystemMXBean;
import io.causeline.ledger.security.RenewedCredentials;
import io.causeline.monitor.net.Sockets;
import java.io.File;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** This process's own figures, which heartbeats carry to the other monitors' status pages. */
final class Figures {
  static final String ARCHIVE_STOPPED = "archiveStopped";
  static final String CPU_MICROS = "cpuMicros";

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private final Sockets sockets;
  private final File dir;
  private final @Nullable RenewedCredentials credentials;

  Figures(Path dir, @Nullable RenewedCredentials credentials, Sockets sockets) {
    this.sockets = sockets;
    this.dir = dir.toFile();
    this.credentials = credentials;
  }

  Map<String, Long> read() {
    Map<String, Long> figures = new HashMap<>();
    figures.put(CPU_MICROS, system.getProcessCpuTime() / 1_000);
    figures.put(
        "collectorPauseMsTotal",
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum());
    figures.put("diskFreeBytes", dir.getUsableSpace());
    if (credentials != null) {
      figures.put("certificateSecondsLeft", secondsUntil(credentials.expiry()));
    }
    sockets
        .agentCertificateExpiry()
        .ifPresent(expiry -> figures.put("agentCertificateSecondsLeft", secondsUntil(expiry)));
    return figures;
  }

  private static long secondsUntil(Instant time) {
    return Duration.between(Instant.now(), time).toSeconds();
  }
}
