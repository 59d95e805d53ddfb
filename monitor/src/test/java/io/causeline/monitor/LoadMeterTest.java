package io.causeline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.peer.MonitorState.Judging;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadMeterTest {
  private static final long TICK = 100_000;

  @ParameterizedTest(name = "at {0} times the pace of the present it is {1}% busy")
  @CsvSource({"0, 100", "3, 60"})
  void aMonitorThatIsGivenPartitionsIsSaturatedUnlessItGains(int pace, int expected) {
    LoadMeter meter = new LoadMeter();
    int percent = meter.measure(0, new LoadMeter.Work(0, 0, 0), Judging.NONE).percent();
    for (int tick = 1; tick <= 20; tick++) {
      long frontier = (tick < 5 ? 900 : 800) * TICK + TICK * pace * tick;
      percent = meter.measure(tick * TICK, new LoadMeter.Work(0, tick * TICK, 0), new Judging(1, 0, frontier, 0, 0, 0)).percent();
    }

    assertThat(percent).isEqualTo(expected);
  }
}
