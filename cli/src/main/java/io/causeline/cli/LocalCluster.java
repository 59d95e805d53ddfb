package io.causeline.cli;

import io.causeline.api.Refusal;
import io.causeline.monitor.MonitorAddress;
import io.causeline.report.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** A cluster of monitors on this machine, kept in one folder. */
final class LocalCluster {
  private record Layout(int format, int monitors, int port) {}

  private final Layout layout;

  private LocalCluster(Layout layout) {
    this.layout = layout;
  }

  static LocalCluster open(Path dir) throws IOException {
    Path file = dir.resolve("cluster.json");
    if (!Files.exists(file)) {
      throw Refusal.badInput(dir + " holds no cluster; start one with: causeline up --dir " + dir);
    }
    return new LocalCluster(Json.MAPPER.readValue(file.toFile(), Layout.class));
  }

  List<MonitorAddress> monitors() {
    return IntStream.range(0, layout.monitors())
        .mapToObj(index -> MonitorAddress.local(layout.port(), index))
        .toList();
  }
}
