package io.causeline.cli;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.monitor.MonitorAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Says which cluster a command talks to: a local one by its folder, or any by its addresses. */
final class ClusterOptions {
  @Option(names = "--dir", paramLabel = "D", description = "The folder of a local cluster.")
  @Nullable Path dir;

  @Option(
      names = "--cluster",
      paramLabel = "HOST:PORT",
      split = ",",
      defaultValue = "${env:CAUSELINE_CLUSTER}",
      description = "The monitors of any cluster. Default: $CAUSELINE_CLUSTER.")
  @Nullable List<MonitorAddress> addresses;

  @Option(
      names = "--credentials",
      paramLabel = "FOLDER",
      defaultValue = "${env:CAUSELINE_CREDENTIALS}",
      description = "A folder made by 'causeline credentials'. Default: $CAUSELINE_CREDENTIALS.")
  @Nullable Path credentials;

  List<MonitorAddress> monitors() throws IOException {
    if (dir != null) {
      return LocalCluster.open(dir).monitors();
    }
    if (addresses == null) {
      throw Refusal.badInput("name the cluster with --dir D or --cluster HOST:PORT,...");
    }
    return addresses;
  }

  /** Where agents and simulated nodes connect, as host:port. */
  List<String> agentAddresses() throws IOException {
    return monitors().stream().map(MonitorAddress::toString).toList();
  }

  /** The folder to connect to the agents' port with; null if the cluster has no credentials. */
  @Nullable Path agentCredentials() {
    return credentials == null ? null : credentials.toAbsolutePath().resolveSibling("agent");
  }

  ApiClient client() throws IOException {
    return new ApiClient(
        monitors().stream().map(at -> at.host() + ":" + at.httpPort()).toList(), null);
  }
}
