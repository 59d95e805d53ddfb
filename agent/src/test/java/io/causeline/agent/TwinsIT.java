package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.Homes;
import io.causeline.wire.RecordKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The monitors take an entity's records of one home for those of one actor at a time. */
class TwinsIT {
  private static final int HOMES = Homes.NUMBERS / 2;

  @Test
  void livingActorsOfOneEntityHaveDifferentHomesOrShowNoId() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.KEEPS)) {
      App.run(List.of(App.agent(monitor, "hall")), "TwinsApp", Integer.toString(HOMES + 2));
      List<Entry> starts =
          monitor.records().of(RecordKind.START).stream()
              .filter(start -> start.role().kind().equals("Seat"))
              .toList();
      List<Integer> homes = starts.stream().map(start -> start.role().home()).toList();

      assertThat(homes).hasSize(HOMES + 3).endsWith(homes.get(0));
      assertThat(homes.subList(0, HOMES)).doesNotHaveDuplicates();
      assertThat(starts.subList(0, HOMES)).allMatch(start -> start.actorId().equals("seat"));
      assertThat(starts.subList(HOMES, HOMES + 2))
          .noneMatch(start -> start.actorId().equals("seat"));
    }
  }
}
