package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** What the agent keeps on the application's heap. */
class FootprintIT {
  /** Less than a byte for each actor of the full run. */
  private static final long GROWTH_MAX_BYTES = 2 << 20;

  /** Without the field, each of the JDK's futures costs a lock and a weak reference. */
  @Test
  void theAgentDoesNotLoadTheJdksFutureBeforeItCanAddAField() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.DISCARDS)) {
      App.Result result = App.run(List.of(App.agent(monitor, "node")), "StartingApp");
      assertThat(result.value("futureFields")).isEqualTo("1");
    }
  }

  /** The system property {@code full} makes it 2 million children and 2 million entities. */
  @Test
  void nothingIsKeptForAnActorThatHasStopped() throws Exception {
    String[] counts =
        Boolean.getBoolean("full")
            ? new String[] {"2000000", "2000000", "100000"}
            : new String[] {"200000", "50000", "10000"};
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.DISCARDS)) {
      App.Result result = App.run(List.of(App.agent(monitor, "churn")), "ChurnApp", counts);
      System.out.println("Heap growth in bytes: " + result.value("growth"));
      assertThat(result.errors()).doesNotContain("causeline");
      assertThat(Long.parseLong(result.value("growth"))).isLessThan(GROWTH_MAX_BYTES);
    }
  }
}
