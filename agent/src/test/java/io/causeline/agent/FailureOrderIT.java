package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.RecordKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Failures keep their order, under each kind of supervision, recovery and redelivery. */
class FailureOrderIT {
  @Test
  void everyClaimHolds() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      App.Result result = App.run(List.of(App.agent(monitor, "failures")), "FailureOrderApp");
      Records records = monitor.records();

      assertThat(result.errors()).doesNotContain("causeline");
      assertThat(records.losses()).isEmpty();
      new OrderIT().checkAll(records, result);
      assertThat(records.of(RecordKind.STEP))
          .filteredOn(step -> step.message().equals("PublishedEventImpl"))
          .map(step -> step.actorId())
          .containsExactly("subscriber");
    }
  }
}
