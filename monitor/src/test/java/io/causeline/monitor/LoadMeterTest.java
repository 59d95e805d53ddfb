package io.causeline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadMeterTest {
  private static final long TICK = 100_000;

  @ParameterizedTest(name = "at {0} times the pace of the present it is {1}% busy")
  @CsvSource({"0, 100", "3, 60"})
  void aMonitorThatIsGivenPartitionsIsSaturatedUnlessItGains(int pace, int expected) {
    LoadMeter meter = new LoadMeter();
    int percent = meter.percent(0, 0, 0, 0);
    for (int tick = 1; tick <= 20; tick++) {
      long frontier = (tick < 5 ? 900 : 800) * TICK + TICK * pace * tick;
      percent = meter.percent(tick * TICK, 0, tick * TICK, frontier);
    }

    assertThat(percent).isEqualTo(expected);
  }
}
