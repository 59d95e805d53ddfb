package io.causeline.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.api.Status;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForecastTest {
  private static final Forecast.Reading FIRST = reading(0, 0, Map.of());

  @Test
  void aFullArchiveGrowsByWhatItDrops() {
    Forecast growing = Forecast.of(7, FIRST, reading(60, 60, Map.of("archiveBytes", 7e6)));
    Forecast full = Forecast.of(7, FIRST, reading(60, 60, Map.of("archiveDroppedBytesTotal", 6e6)));

    assertThat(full).isEqualTo(growing);
    assertThat(full.archiveBytes()).isEqualTo(100_000L * 86_400 * 7);
    assertThat(SizeCommand.describe(full))
        .startsWith("5,000 messages a second take 2.50 cores, and 100 bytes a message")
        .containsPattern("archive +56.4g +--archive-size, with --archive-hours 168")
        .containsPattern("heap +3.65g")
        .containsPattern("cores +2 ");
  }

  @Test
  void aLightLoadGetsSizesThatAMonitorTakes() {
    Forecast light = Forecast.of(7, FIRST, reading(60, 60, Map.of("logAddedBytesTotal", 1e3)));

    assertThat(SizeCommand.describe(light))
        .containsPattern("log +16m")
        .containsPattern("state +16m");
    assertThat(light.diskBytes())
        .as("an archive stores nothing with less than 320 MB free")
        .isEqualTo(light.archiveBytes() + light.logBytes() + light.stateBytes() + (320L << 20));
  }

  @ParameterizedTest
  @CsvSource({
    "60, cpuSecondsTotal, 5, was not up",
    "60, takesPart, 0, was not up",
    "60, messagesCheckedTotal, 0, no message",
    "60, archiveStopped, 1, no room",
    "60, lagMs, 19000, fell behind",
    "40, stateBytes, 0, fell behind",
    "80, stateBytes, 0, caught up"
  })
  void aDisturbedMinuteIsRefused(int checked, String figure, double value, String cause) {
    assertThatThrownBy(() -> Forecast.of(7, FIRST, reading(60, checked, Map.of(figure, value))))
        .hasMessageContaining(cause);
  }

  /** Five monitors, each of which checks 1,000 messages a second on half a core. */
  private static Forecast.Reading reading(int second, int checked, Map<String, Double> others) {
    Map<String, Number> figures = new HashMap<>();
    figures.put("messagesCheckedTotal", 1_000 * second);
    figures.put("cpuSecondsTotal", 100 + second / 2);
    figures.put("archiveSlicesTotal", 6 * second);
    figures.put("archiveBytes", 1e6);
    figures.putAll(others);
    List<Status.Monitor> monitors =
        IntStream.range(0, 5)
            .mapToObj(it -> new Status.Monitor("m" + it, null, true, false, true, "", figures))
            .toList();
    Instant now = Instant.EPOCH.plusSeconds(second);
    Instant through = Instant.EPOCH.plusSeconds(checked);
    return new Forecast.Reading(
        new Status(
            "m0", "", Map.of(), now, through, null, null, 0, 0, 0, 0, List.of(), monitors,
            List.of(), List.of(), List.of(), null),
        0);
  }
}
