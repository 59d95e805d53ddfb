package io.causeline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptTimeTest {
  private static final long SECOND = 1_000_000;
  private static final long HOUR = 3_600 * SECOND;
  private static final long NOON = 1_000_000 * HOUR;

  @TempDir Path dir;
  private long monotonic = 50 * SECOND;
  private long wall = NOON;

  @Test
  void aWallClockThatIsSteppedWhileTheMonitorIsDownDoesNotMoveTheTime() throws IOException {
    start("first").note(NOON, /* idle= */ false);

    monotonic += 20 * SECOND;
    wall += 20 * SECOND - HOUR;

    assertThat(start("first").now()).isEqualTo(NOON + 20 * SECOND);
  }

  @Test
  void norDoesOneThatWasSteppedBeforeAPowerLoss() throws IOException {
    KeptTime time = start("first");
    time.note(NOON, /* idle= */ false);
    wall += HOUR;
    time.note(NOON, /* idle= */ false);

    monotonic = 3 * SECOND;
    wall += 20 * SECOND;

    assertThat(start("second").now()).isEqualTo(NOON + 20 * SECOND);
  }

  @Test
  void aClusterWithNoAgentsReturnsToTheWallClock() throws IOException {
    start("first").note(NOON - HOUR, /* idle= */ false);
    start("first").note(NOON - HOUR, /* idle= */ true);

    assertThat(start("first").now()).isEqualTo(NOON);
  }

  @Test
  void butNotToOneThatIsBehindSinceThatWouldShortenTheOutage() throws IOException {
    wall -= HOUR;
    start("first").note(NOON, /* idle= */ true);

    monotonic += 2 * HOUR;
    wall += 2 * HOUR;

    assertThat(start("first").now()).isEqualTo(NOON + 2 * HOUR);
    assertThat(start("second").now()).isEqualTo(NOON + 2 * HOUR);
  }

  @Test
  void aDamagedFileCountsAsNone() throws IOException {
    Files.writeString(dir.resolve("time"), "first 12");

    assertThat(start("first").now()).isEqualTo(NOON);
  }

  private KeptTime start(String boot) {
    return new KeptTime(dir.resolve("time"), boot, () -> monotonic, () -> wall);
  }
}
