package io.causeline.cli.cluster;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.wire.protocol.Credentials;
import io.causeline.wire.protocol.Credentials.Access;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** Says which cluster a command talks to: a local one by its folder, or any by its addresses. */
public class ClusterOptions {
  @Option(names = "--dir", paramLabel = "D", description = "The folder of a local cluster.")
  @Nullable Path dir;

  @Option(
      names = "--cluster",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "The monitors of any cluster. Default: $CAUSELINE_CLUSTER.")
  @Nullable
  public List<MonitorAddress> addresses;

  @Option(
      names = "--credentials",
      paramLabel = "FOLDER",
      description = "With --cluster: a role's folder. Default: $CAUSELINE_CREDENTIALS.")
  @Nullable
  public Path credentials;

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  /** Where agents and simulated nodes connect, as host:port. */
  public List<String> agentAddresses() throws IOException {
    List<MonitorAddress> monitors = dir == null ? remote() : local(dir).monitors();
    return monitors.stream().map(MonitorAddress::toString).toList();
  }

  /** Null for a cluster without TLS. */
  @Nullable
  public Path agentCredentials() throws IOException {
    if (dir != null) {
      return local(dir).credentials(Access.AGENT);
    }
    return credentials == null ? null : RoleFolder.ofAgent(credentials);
  }

  /** The folder that {@link #client} uses; null for a cluster without TLS. */
  @Nullable
  public Path ownCredentials() throws IOException {
    return dir == null ? credentials : local(dir).credentials(Access.ADMIN);
  }

  @Nullable
  public Path localHashKey() throws IOException {
    return dir == null ? null : local(dir).hashKey();
  }

  /** The same wherever it lies. With TLS it is among the agents' credentials. */
  @Nullable
  public Path localAgentsHashKey() throws IOException {
    Path agents = dir == null ? null : agentCredentials();
    return agents == null ? localHashKey() : agents.resolve(Credentials.HASH_KEY_FILE);
  }

  public AgentFlag agentFlag() throws IOException {
    return dir != null
        ? local(dir).agentFlag()
        : new AgentFlag(Home.agentJar(), remote())
            .with("credentials", agentCredentials())
            .with("spool", "auto");
  }

  public ApiClient client() throws IOException {
    if (dir == null) {
      return Clients.of(remote(), credentials);
    }
    LocalCluster local = local(dir);
    // Its ports may by now belong to another cluster, whose answers would be wrong.
    if (!local.isRunning()) {
      throw Refusal.unavailable("the cluster is down; start it with: causeline up --dir " + dir);
    }
    return local.client();
  }

  /** A folder overrides the environment, but not another option. */
  private LocalCluster local(Path folder) throws IOException {
    ParseResult given = command.commandLine().getParseResult();
    if (given.hasMatchedOption("--cluster") || given.hasMatchedOption("--credentials")) {
      throw Refusal.badInput("give either --dir, or --cluster with its --credentials");
    }
    return LocalCluster.open(folder);
  }

  private List<MonitorAddress> remote() {
    if (addresses == null) {
      throw Refusal.badInput("name the cluster with --dir D or --cluster HOST:PORT,...");
    }
    return addresses;
  }
}
