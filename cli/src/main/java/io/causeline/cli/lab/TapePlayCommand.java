package io.causeline.cli.lab;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.recorder.RecorderConfig;
import io.causeline.simulator.Tape;
import io.causeline.simulator.TapePlayer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "play",
    showDefaultValues = true,
    description = "Install a tape's rules on a new cluster, and send its batches as agents would.")
final class TapePlayCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TAPE", description = "The folder that 'tape record' wrote.")
  Path folder;

  @Mixin ClusterOptions cluster;

  @Option(
      names = "--truth",
      paramLabel = "T",
      required = true,
      description = "A new folder for verify, with links to the tape's ground truth.")
  Path truth;

  @Option(names = "--threads", paramLabel = "N", description = "Threads that send.")
  int threads = 4;

  @Option(names = "--json", description = "Print the achieved figures as one JSON object.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    if (threads < 1) {
      throw Refusal.badInput("--threads must be at least 1");
    }
    Tape tape = Tape.open(folder);
    ApiClient client = cluster.client();
    String installed = client.rules().text();
    if (!client.status().nodes().isEmpty()
        || !(installed.isEmpty() || installed.equals(tape.rules()))) {
      throw Refusal.badInput("a tape needs a new cluster, with no nodes and no other rules");
    } else if (installed.isEmpty()) {
      client.applyRules(tape.rulesFile().toString(), tape.rules());
    }
    List<String> monitors = cluster.agentAddresses();
    Path credentials = cluster.agentCredentials();
    Map<String, Object> figures;
    try (var player = new TapePlayer(tape, threads)) {
      player.start(name -> RecorderConfig.of(name, monitors).withCredentials(credentials), truth);
      try (Watcher unused = Watcher.start(client, truth)) {
        figures = player.awaitEnd();
      }
    }
    SimCommand.print(figures, json);
    if (!Boolean.TRUE.equals(figures.get("heldRate"))) {
      System.err.println("THE PLAYER DID NOT HOLD ITS RATE: it fell over a second behind");
      return Exit.FAILED;
    }
    return Exit.OK;
  }
}
