package io.causeline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.archive.MemoryFiles;
import io.causeline.report.Report;
import io.causeline.report.Story;
import io.causeline.report.StoryQuery;
import io.causeline.rules.RuleException;
import io.causeline.wire.CapturePlan;
import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** From 0.8.0 on, a release's checkpoints and archives open whole in every later one. */
class KeptCheckpointsTest extends OldScene {
  KeptCheckpointsTest() throws RuleException {
    super(new Scene(RULES));
  }

  @Test
  void eventsWitnessesAndOpenMatchesAreKept() throws IOException {
    upgradeFrom("0.8.0");
    releaseAll();

    assertThat(reports()).containsExactlyInAnyOrder("paid 8", "paid 9", "confirmed 7", "once 7");
    assertThat(scene.counts("paid").held()).isEqualTo(4);
    assertThat(scene.gaps()).isEmpty();
  }

  /** Only the archives hold the way from the ack of 5. */
  @ParameterizedTest(name = "they are kept: {0}")
  @ValueSource(booleans = {true, false})
  void itsArchivesAnswerASearchAndAStory(boolean kept) throws IOException {
    for (int monitor = 0; monitor < 2; monitor++) {
      scene.engine.replaceArchive(monitor, kept ? archive("0.8.0", monitor) : new MemoryFiles());
    }
    upgradeFrom("0.8.0");
    Instant released = releaseAll();
    Story story =
        scene.engine.story(
            StoryQuery.ofKey("5", "2h"),
            CapturePlan.EMPTY,
            all -> new SceneSources(scene, all, size -> {}, 0));

    assertThat(scene.isUnderGap("paid", 5, released)).isEqualTo(!kept);
    assertThat(story.events().stream().anyMatch(it -> "Ack".equals(it.message()))).isEqualTo(kept);
    if (kept) {
      assertThat(reports()).containsExactlyInAnyOrder("paid 8", "paid 9", "confirmed 7", "once 7");
      assertThat(scene.reports()).allMatch(Report::complete);
      assertThat(scene.gaps()).isEmpty();
      assertThat(story.losses()).isEmpty();
    }
  }
}
