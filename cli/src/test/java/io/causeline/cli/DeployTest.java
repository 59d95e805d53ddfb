package io.causeline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** What the shipped unit must say. The scripts of lab/deploy test the chart and the dashboard. */
class DeployTest {
  private static final Path DEPLOY = Path.of("../deploy");

  @Test
  void theUnitWaitsForTheClock() throws IOException {
    assertThat(Files.readString(DEPLOY.resolve("systemd/causeline-monitor.service")))
        .containsPattern("After=.*time-sync.target")
        .containsPattern("Wants=.*time-sync.target");
  }
}
