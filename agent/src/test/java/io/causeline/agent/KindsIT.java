package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.Transcript.Entry;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.Notice;
import io.causeline.wire.RecordKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An actor has the kind that its source gives it, however it is made. */
class KindsIT {
  @Test
  void eachWayToMakeABuyerGivesThatKindAndHidesItsId() throws Exception {
    Records records =
        play(new CapturePlan.Capture(EventKind.RECEIVE, "Buyer", "String", List.of()));

    assertThat(records.of(RecordKind.STEP))
        .hasSize(9)
        .filteredOn(step -> !step.actorId().equals("open"))
        .map(step -> step.role().kind())
        .hasSize(8)
        .containsOnly("Buyer");
    assertThat(records.all()).map(Entry::actorId).noneMatch(id -> id.contains("secret"));
    assertThat(records.losses()).isEmpty();
  }

  @Test
  void whatARuleMissedBeforeTheKindWasKnownIsALoss() throws Exception {
    Records records = play(new CapturePlan.Capture(EventKind.FAIL, "Buyer", null, List.of()));

    Entry step =
        records.of(RecordKind.STEP).stream()
            .filter(
                it -> it.role().kind().equals("Buyer") && failuresBefore(records, it).size() == 2)
            .findFirst()
            .orElseThrow();
    long firstFailure = failuresBefore(records, step).get(0).clock();
    assertThat(records.notices())
        .singleElement()
        .matches(it -> it instanceof Notice.Loss loss && loss.from() <= firstFailure);
  }

  private static List<Entry> failuresBefore(Records records, Entry step) {
    return records.of(RecordKind.FAIL).stream().filter(it -> records.isBefore(it, step)).toList();
  }

  private static Records play(CapturePlan.Capture capture) throws Exception {
    var plan =
        new CapturePlan(1, List.of(), List.of(), List.of("Buyer"), List.of(), List.of(capture));
    try (FakeMonitor monitor = new FakeMonitor(plan, FakeMonitor.Manner.KEEPS)) {
      App.run(List.of(App.agent(monitor, "node")), "KindsApp");
      return monitor.records();
    }
  }
}
