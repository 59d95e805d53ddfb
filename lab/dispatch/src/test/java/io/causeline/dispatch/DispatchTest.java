package io.causeline.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.rules.RuleCompiler;
import io.causeline.truth.Truth;
import io.causeline.verifier.Claims;
import io.causeline.verifier.Outcome;
import io.causeline.verifier.Verifier;
import io.causeline.workload.RuleFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class DispatchTest {
  @TempDir Path dir;

  @Test
  @Timeout(120)
  void anEventSourcedClusterWithNoPlantedBugKeepsTheRule() throws Exception {
    String members = freeAddress() + "," + freeAddress();
    var second = new FutureTask<>(() -> run(1, members));
    new Thread(second).start();

    assertThat(run(0, members)).isZero();
    assertThat(second.get()).isZero();
    Outcome outcome =
        new Verifier(Truth.open(dir.resolve("truth")), Verifier.DEFAULT_TOLERANCE)
            .check(
                RuleCompiler.compile("rules", RuleFile.PAID_RELEASE.text()),
                new Claims(List.of(), List.of(), List.of(), false));
    assertThat(outcome.triggers()).isGreaterThan(200);
    assertThat(outcome.violations()).isZero();
  }

  private int run(int index, String members) {
    return new CommandLine(new Dispatch())
        .execute(
            "--index=" + index,
            "--members=" + members,
            "--truth=" + dir.resolve("truth"),
            "--journal=" + dir.resolve("journal"),
            "--entrances",
            "--rate=1000",
            "--seconds=2",
            "--warm-up=1",
            "--bug-rate=0");
  }

  private static String freeAddress() throws IOException {
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return "127.0.0.1:" + probe.getLocalPort();
    }
  }
}
