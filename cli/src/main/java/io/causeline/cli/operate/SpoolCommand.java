package io.causeline.cli.operate;

import io.causeline.api.Refusal;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Out;
import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.shipper.Sender;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "spool",
    description =
        "Ship what killed containers leave in a host's spool folder, and end their nodes."
            + " It runs until it is stopped.")
public final class SpoolCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Parameters(paramLabel = "FOLDER", description = "The spool folder of this cluster's agents.")
  Path folder;

  @Option(
      names = "--hash-key",
      paramLabel = "FILE",
      description = "The agents' hash key, unless it is in their credentials.")
  @Nullable Path hashKey;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!Files.isDirectory(folder)) {
      throw Refusal.badInput(folder + " is no folder");
    }
    RecorderConfig config =
        RecorderConfig.of("spool", cluster.agentAddresses())
            .withFiles(hashKey != null ? hashKey : cluster.localHashKey(), folder)
            .withCredentials(cluster.agentCredentials());
    try (Sender sender = Sender.start()) {
      Out.line("Watching " + folder);
      sender.shipDeadNodes(config);
    }
    throw Refusal.unavailable("it can no longer watch " + folder);
  }
}
