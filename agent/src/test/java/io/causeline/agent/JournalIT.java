package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.Mark;
import io.causeline.wire.Notice;
import io.causeline.wire.RecordKind;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The marks by which a recovery is put after the write that it read. */
class JournalIT {
  @SuppressWarnings("NullAway.Init")
  private static Records records;

  @BeforeAll
  static void play() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      App.Result result = App.run(List.of(App.agent(monitor, "journals")), "JournalApp");
      records = monitor.records();
      assertThat(monitor.transcript("journals").notices()).contains(new Notice.CanPersist());
      assertThat(result.errors()).doesNotContain("causeline");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "events", "state"})
  void aRecoveryNamesTheLastWriteAndItsWriter(String style) {
    var written = marks(style + "-writer", Mark.WRITING);

    assertThat(written).hasSize(2).doesNotHaveDuplicates();
    assertThat(written.get(1).get(1)).isNotEqualTo(0L);
    assertThat(marks(style + "-writer", Mark.RECOVERED)).isEmpty();
    assertThat(marks(style + "-writer", Mark.LEAVING)).containsExactly(written.get(1));
    assertThat(marks(style + "-reader", Mark.RECOVERED)).last().isEqualTo(written.get(1));
    assertThat(marks(style + "-reader", Mark.WRITING)).isEmpty();
    assertThat(marks(style + "-reader", Mark.LEAVING)).containsExactly(written.get(1));
  }

  @Test
  void eventsAndDurableStateShareNoStateThoughTheyShareAnId() {
    assertThat(marks("state-writer", Mark.WRITING).get(0).get(0))
        .isNotEqualTo(marks("events-writer", Mark.WRITING).get(0).get(0));
  }

  @Test
  void nothingThatIsRecoveredHasAnUnknownPast() {
    assertThat(records.withUnknownPast()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"snapshot", "retained"})
  void aRecoveryNamesTheSaveOfTheSnapshotThatItRead(String style) {
    var written = marks(style + "-writer", Mark.WRITING);
    var saved = written.get(written.size() - 1);

    assertThat(written).hasSize(style.equals("snapshot") ? 2 : 4).doesNotHaveDuplicates();
    assertThat(saved.get(1)).isNotEqualTo(0L);
    assertThat(marks(style + "-writer", Mark.LEAVING)).contains(saved);
    assertThat(marks(style + "-reader", Mark.RECOVERED)).containsExactly(saved);
    assertThat(marks(style + "-reader", Mark.LEAVING)).containsExactly(saved);
  }

  @Test
  void whatIsSentWhileRecoveringFollowsWhatHasBeenRead() {
    assertThat(marks("classic-reader", Mark.RECOVERED))
        .startsWith(marks("classic-writer", Mark.WRITING).get(0));
  }

  @Test
  void aClassicActorIsPersistentFromItsOnlyStart() {
    assertThat(records.of(RecordKind.START))
        .filteredOn(start -> start.actorId().equals("classic-reader"))
        .singleElement()
        .matches(start -> start.role().outlivesIncarnations() && start.role().home() != 0);
  }

  /** A set-up that loses its core for long is a slow one too. */
  @ParameterizedTest
  @ValueSource(strings = {"classic-greeter", "typed-greeter", "slow-greeter"})
  void whatASetUpSendsIsThePersistentActorsOrElseALoss(String actor) {
    var starts =
        records.of(RecordKind.START).stream()
            .filter(start -> start.actorId().equals(actor))
            .toList();
    assertThat(starts).last().matches(start -> start.role().outlivesIncarnations());
    if (starts.size() > 1) {
      long began = starts.get(0).clock();
      assertThat(records.notices())
          .anyMatch(
              it -> it instanceof Notice.Loss loss && loss.from() <= began && began <= loss.to());
    }
  }

  private static List<List<@Nullable Object>> marks(String actor, Mark mark) {
    return records.all().stream()
        .filter(entry -> entry.actorId().equals(actor))
        .filter(entry -> Positions.markOf(entry) == mark)
        .map(entry -> Arrays.asList(entry.fields().get("state"), entry.fields().get("writer")))
        .toList();
  }
}
