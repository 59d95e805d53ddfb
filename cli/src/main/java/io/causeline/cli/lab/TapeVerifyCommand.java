package io.causeline.cli.lab;

import io.causeline.api.Refusal;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.rules.RuleException;
import io.causeline.simulator.Tape;
import io.causeline.verifier.CannotVerify;
import io.causeline.verifier.Claims;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "verify",
    showDefaultValues = true,
    description = "Verify each copy of a tape that was played, and print the outcomes as JSON.")
final class TapeVerifyCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TAPE", description = "The one that was copied.")
  Path recorded;

  @Mixin ClusterOptions cluster;

  @Option(names = "--copies", paramLabel = "N", required = true, description = "As for 'copy'.")
  int copies;

  @Option(names = "--truth", paramLabel = "T", required = true, description = "As for 'play'.")
  Path truth;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait for checking to pass the tape's end.")
  long waitSeconds = 30;

  @Option(
      names = "--plant",
      paramLabel = "FAULT",
      description = "To test the verifying, first spoil one report: ${COMPLETION-CANDIDATES}.")
  @Nullable Plant plant;

  @Override
  public Integer call() throws IOException, InterruptedException, RuleException {
    if (copies < 1) {
      throw Refusal.badInput("--copies must be at least 1");
    }
    try {
      var verifier = new CopiesVerifier(Tape.open(recorded), copies);
      Claims claims =
          ClusterClaims.fetch(cluster.client(), truth, verifier.endMicros(), waitSeconds);
      CopiesVerifier.Result result = verifier.check(plant == null ? claims : plant.in(claims));
      Out.json(result);
      return result.passed() ? Exit.OK : Exit.FAILED;
    } catch (CannotVerify e) {
      throw Refusal.badInput(String.valueOf(e.getMessage()));
    }
  }
}
