package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A stream's result is caused by all the elements before it, or its causes are unknown. */
class StreamResultsIT {
  @Test
  void noDroppedElementIsForgotten() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      App.Result result =
          App.run(
              List.of(App.agent(monitor, "results")),
              "StreamResultsApp",
              System.getProperty("programs.from", "0"),
              System.getProperty("programs", "200"));

      assertThat(result.errors()).doesNotContain("causeline");
      assertThat(monitor.records().losses()).isEmpty();
      new OrderIT().checkAll(monitor.records(), result);
    }
  }
}
