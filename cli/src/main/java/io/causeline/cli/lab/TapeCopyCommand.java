package io.causeline.cli.lab;

import io.causeline.api.Refusal;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.simulator.Tape;
import io.causeline.simulator.TapeCopier;
import io.causeline.simulator.TapePlayer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "copy",
    showDefaultValues = true,
    description =
        "Make a large tape of many copies of a small one, each with its own nodes and ids.")
final class TapeCopyCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "TAPE", description = "A run of the lab with --text-ids.")
  Path recorded;

  @Parameters(index = "1", paramLabel = "COPIES", description = "A new folder.")
  Path folder;

  @Option(names = "--copies", paramLabel = "N", required = true, description = "How many.")
  int copies;

  @Option(names = "--seed", paramLabel = "N", description = "For clock errors and silences.")
  long seed = 1;

  @Option(
      names = "--start-in",
      paramLabel = "SECONDS",
      description =
          "Some records hold clocks, such as those of HTTP calls, so a tape with those starts at a fixed time: so long from now.")
  long startIn = 300;

  @Override
  public Integer call() throws IOException {
    if (copies < 1 || Files.exists(folder)) {
      throw Refusal.badInput("copies need a new folder, and --copies must be at least 1");
    }
    Tape tape =
        TapeCopier.copy(
            Tape.open(recorded), folder, copies, seed, Instant.now().plusSeconds(startIn));
    Out.json(
        Map.of(
            "hasFixedStart",
            Files.exists(TapePlayer.startFile(folder)),
            "messagesBySecond",
            tape.messagesBySecond()));
    return Exit.OK;
  }
}
