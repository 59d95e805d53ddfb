package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.RecordKind;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nothing goes unrecorded in silence, however an actor is written and hosted. */
class RollCallIT {
  /** The application's own actors that hand a note on. */
  private static final Set<String> HOSTS = Set.of("Parent");

  private static Records records;
  private static Roll roll;
  private static int notes;

  @BeforeAll
  static void play(@TempDir Path folder) throws Exception {
    roll = new Roll(folder, "testapp\\.(Java|Scala)Ways.*");
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      String full = "-Dfull=" + Boolean.getBoolean("all-ways");
      App.Result result =
          App.run(List.of(App.agent(monitor, "ways"), roll.option(), full), "WaysApp");
      notes = Integer.parseInt(result.value("notes"));
      records = monitor.records();
    }
  }

  @Test
  void eachMessageThatASecondRecorderSawIsAStep() throws Exception {
    assertThat(roll.absentFrom(records)).isEmpty();
    assertThat(roll.compared()).isGreaterThanOrEqualTo(notes);
  }

  @Test
  void eachNoteIsOneStepUnderTheKindThatItsProgramNames() {
    List<Entry> steps =
        records.of(RecordKind.STEP).stream()
            .filter(step -> step.message().equals("Note") && !HOSTS.contains(step.role().kind()))
            .toList();
    assertThat(
            steps.stream()
                .filter(step -> !Records.idOf(step).startsWith(step.role().kind() + " "))
                .map(step -> Records.idOf(step) + " as " + step.role().kind()))
        .isEmpty();
    assertThat(steps.stream().map(Records::idOf).distinct()).hasSize(notes);
    // A monitor sends its copy before the note is stashed, which makes that a step too.
    assertThat(steps.stream().map(Records::idOf).filter(id -> !id.contains("-monitored")))
        .doesNotHaveDuplicates();
  }

  @Test
  void everyKindIsKnown() {
    assertThat(records.losses()).isEmpty();
    assertThat(records.all().stream().filter(it -> it.role().lacksKind()).map(Entry::actorId))
        .isEmpty();
  }

  @Test
  void aKindThatCannotBeToldIsALossWhereARuleNeedsIt() throws Exception {
    var receives = new CapturePlan.Capture(EventKind.RECEIVE, "Room", "Note", List.of("id"));
    var plan = new CapturePlan(1, List.of(), List.of(), List.of(), List.of(), List.of(receives));
    try (FakeMonitor monitor = new FakeMonitor(plan, FakeMonitor.Manner.KEEPS)) {
      App.run(List.of(App.agent(monitor, "untold")), "WaysApp", "untold");
      assertThat(monitor.records().losses())
          .containsExactly("an actor acted whose kind could not be told");
    }
  }
}
