package io.causeline.cli.operate;

import io.causeline.api.Status;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Show how far checking has come, and the monitors, nodes and rules.")
public final class StatusCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    Status status = cluster.client().status();
    if (json) {
      Out.json(status);
    } else {
      Out.lines(StatusText.of(status));
    }
    return Exit.OK;
  }
}
