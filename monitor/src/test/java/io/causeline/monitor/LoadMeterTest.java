package io.causeline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.peer.Load;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadMeterTest {
  private static final long TICK = 100_000;

  @ParameterizedTest(name = "at {0} times the pace of the present it is saturated: {1}")
  @CsvSource({"0, true", "3, false"})
  void aMonitorThatIsGivenPartitionsIsSaturatedUnlessItGains(int pace, boolean expected) {
    LoadMeter meter = new LoadMeter();
    Load load = meter.measure(0, 0, 0, 0);
    for (int tick = 1; tick <= 20; tick++) {
      long frontier = (tick < 5 ? 900 : 800) * TICK + TICK * pace * tick;
      load = meter.measure(tick * TICK, 0, tick * TICK, frontier);
    }

    assertThat(load.isSaturated()).isEqualTo(expected);
  }

  /** hot-key-is-passed-around. */
  @ParameterizedTest(name = "at {0}% of the pace, it is slow even without a hot partition: {1}")
  @CsvSource({"100, false", "40, false", "10, true"})
  void aHotPartitionAloneSaturatesNoMonitor(int pacePercent, boolean expected) {
    LoadMeter meter = new LoadMeter();
    for (int tick = 0; tick <= 20; tick++) {
      meter.measure(tick * TICK, 0, tick * TICK, TICK + tick * TICK * pacePercent / 100);
    }

    assertThat(meter.without(0).isSaturated()).isTrue();
    assertThat(meter.without(0.8).isSaturated()).isEqualTo(expected);
  }
}
