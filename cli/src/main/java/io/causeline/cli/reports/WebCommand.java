package io.causeline.cli.reports;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.api.server.WebGateway;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "web",
    description = "Serve a cluster's web page to this machine's browser, using your credentials.")
public final class WebCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Option(names = "--port", paramLabel = "P", description = "The loopback port. Default: 7399.")
  int port = 7399;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (port < 0 || port > 65_535) {
      throw Refusal.badInput("--port must be from 0 to 65535");
    }
    ApiClient client = cluster.client();
    client.status();
    try (WebGateway gateway = new WebGateway(client, port)) {
      Out.line("Open " + gateway.loginAddress());
      new CountDownLatch(1).await();
    }
    return Exit.OK;
  }
}
