package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.CapturePlan;
import io.causeline.wire.RecordKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the agent takes from the application: its memory, and its secrets. */
class FootprintIT {
  /** Less than a byte for each actor of the full run. */
  private static final long GROWTH_MAX_BYTES = 2 << 20;

  /** Without the field, each of the JDK's futures costs a lock and a weak reference. */
  @Test
  void theAgentFitsInLittleDirectMemoryAndAddsItsFieldBeforeTheJdksFutureLoads() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.DISCARDS)) {
      List<String> options = List.of("-XX:MaxDirectMemorySize=1m", App.agent(monitor, "node"));
      App.Result result = App.run(options, "StartingApp");
      assertThat(result.errors()).doesNotContain("causeline");
      assertThat(result.value("futureFields")).isEqualTo("1");
      assertThat(result.value("manifest")).contains(".jar!").doesNotContain("causeline-agent");
    }
  }

  @Test
  void noDescendantOfAHashedActorGivesItsNameAway() throws Exception {
    var plan = new CapturePlan(1, List.of(), List.of(), List.of("Customer"), List.of(), List.of());
    try (FakeMonitor monitor = new FakeMonitor(plan, FakeMonitor.Manner.KEEPS)) {
      App.run(List.of(App.agent(monitor, "node")), "FamilyApp");
      assertThat(monitor.records().of(RecordKind.START))
          .hasSize(5)
          .noneMatch(start -> start.actorId().contains("secret"));
      assertThat(monitor.records().all())
          .filteredOn(record -> record.message().equals("(name freed)"))
          .hasSizeGreaterThanOrEqualTo(5)
          .noneMatch(freed -> freed.fields().toString().contains("secret"));
    }
  }

  @Test
  void anIdStaysBehindWhileItIsUnknownWhetherItsKindIsHashed() throws Exception {
    var plan = new CapturePlan(1, List.of(), List.of(), List.of("Customer"), List.of(), List.of());
    try (FakeMonitor monitor = new FakeMonitor(plan, FakeMonitor.Manner.KEEPS)) {
      App.run(List.of(App.agent(monitor, "node")), "HiddenNamesApp");
      Records records = monitor.records();
      assertThat(records.of(RecordKind.START))
          .map(start -> start.actorId())
          .hasSize(6)
          .noneMatch(id -> id.contains("secret"));
      assertThat(records.of(RecordKind.STEP))
          .map(step -> step.actorId())
          .noneMatch(id -> id.contains("secret"))
          .contains("shop", "cart-open");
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
