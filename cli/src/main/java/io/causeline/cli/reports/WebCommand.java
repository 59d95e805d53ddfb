package io.causeline.cli.reports;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.api.server.TeamGateway;
import io.causeline.api.server.WebGateway;
import io.causeline.api.signin.OidcSettings;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.cluster.RoleFolder;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.wire.protocol.Credentials.Access;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "web",
    description = "Serve a cluster's web page to this machine's browser, or with --oidc to a team.")
public final class WebCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Option(names = "--port", paramLabel = "P", description = "Default: 7399.")
  int port = 7399;

  @ArgGroup(exclusive = false)
  @Nullable Team team;

  /** Without all of these, it serves only loopback. */
  static final class Team {
    @Option(
        names = "--oidc",
        required = true,
        paramLabel = "FILE",
        description = "Sign people in with this OpenID Connect provider.")
    Path settings;

    @Option(
        names = "--public-url",
        required = true,
        paramLabel = "URL",
        description = "Where people reach it, through a proxy that ends TLS.")
    String publicUrl;

    @Option(names = "--bind", paramLabel = "ADDRESS", description = "Default: loopback.")
    InetAddress bind = InetAddress.getLoopbackAddress();
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (port < 0 || port > 65_535) {
      throw Refusal.badInput("--port must be from 0 to 65535");
    }
    ApiClient client = cluster.client();
    if (team != null) {
      return serve(team, client);
    }
    client.status();
    try (WebGateway gateway = new WebGateway(client, port)) {
      Out.line("Open " + gateway.loginAddress());
      new CountDownLatch(1).await();
    }
    return Exit.OK;
  }

  private int serve(Team team, ApiClient client) throws IOException, InterruptedException {
    OidcSettings settings = OidcSettings.read(team.settings);
    if (settings.letsAnyoneChange()
        && cluster.credentials != null
        && RoleFolder.load(cluster.credentials).access() != Access.ADMIN) {
      throw Refusal.badInput(team.settings + " names admins, so web needs an admin's credentials");
    }
    var listen = new InetSocketAddress(team.bind, port);
    try (var gateway =
        new TeamGateway(client, listen, team.publicUrl, settings, InstantSource.system())) {
      Out.line("Serving " + team.publicUrl + " on port " + gateway.port());
      new CountDownLatch(1).await();
    }
    return Exit.OK;
  }
}
