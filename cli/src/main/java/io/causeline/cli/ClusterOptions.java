package io.causeline.cli;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.monitor.MonitorAddress;
import io.causeline.wire.protocol.Credentials;
import io.causeline.wire.protocol.Credentials.Access;
import java.io.IOException;
import java.nio.file.Files;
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
      description = "With --cluster: a role's folder. Default: $CAUSELINE_CREDENTIALS.")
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

  /** The given folder if it is an agent's, else the agent's beside it; null without credentials. */
  @Nullable Path agentCredentials() throws IOException {
    if (dir != null) {
      return LocalCluster.open(dir).credentials(Access.AGENT);
    }
    if (credentials == null) {
      return null;
    }
    Path folder = credentials.toAbsolutePath().normalize();
    return Files.exists(folder.resolve(Credentials.HASH_KEY_FILE))
        ? folder
        : folder.resolveSibling(Access.AGENT.unit());
  }

  AgentFlag agentFlag() throws IOException {
    return dir != null
        ? LocalCluster.open(dir).agentFlag()
        : new AgentFlag(Home.agentJar(), monitors()).with("credentials", agentCredentials());
  }

  ApiClient client() throws IOException {
    if (dir == null) {
      return client(monitors(), credentials);
    }
    LocalCluster local = LocalCluster.open(dir);
    // Its ports may by now belong to another cluster, whose answers would be wrong.
    if (!local.isRunning()) {
      throw Refusal.unavailable("the cluster is down; start it with: causeline up --dir " + dir);
    }
    return local.client();
  }

  static ApiClient client(List<MonitorAddress> monitors, @Nullable Path credentials)
      throws IOException {
    if (credentials != null && Files.isDirectory(credentials.resolve(Access.READER.unit()))) {
      throw Refusal.badInput(
          "--credentials takes one role's folder, such as " + credentials.resolve("reader"));
    }
    return new ApiClient(
        monitors.stream().map(at -> at.host() + ":" + at.httpPort()).toList(),
        credentials == null ? null : Credentials.load(credentials));
  }
}
