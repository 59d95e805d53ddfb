package io.causeline.cli.operate;

import io.causeline.api.ApiClient;
import io.causeline.api.Status;
import io.causeline.cli.cluster.Clients;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.monitor.net.MonitorAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Show how far checking has come, and the monitors, nodes and rules.")
public final class StatusCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofMillis(500);

  @Mixin ClusterOptions cluster;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    ApiClient client = cluster.client();
    Status status = client.status();
    if (json) {
      Out.json(status);
    } else {
      Out.lines(StatusText.of(status));
      tellOfThoseDown(client, status);
    }
    return Exit.OK;
  }

  /** One that waits for room on its disk has no port open for the other monitors. */
  private static void tellOfThoseDown(ApiClient client, Status status) {
    List<String> down =
        status.monitors().stream()
            .filter(it -> !it.up())
            .map(it -> Clients.apiAddress(MonitorAddress.parse(it.name())))
            .toList();
    client
        .whyNotReady(down, PATIENCE)
        .forEach(
            (address, why) -> {
              if (!why.equals(ApiClient.NOT_LISTENING)) {
                Out.line(address + " is listed as down, and answers: " + why);
              }
            });
  }
}
