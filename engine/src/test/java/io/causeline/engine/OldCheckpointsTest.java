package io.causeline.engine;

import static io.causeline.engine.Freight.PAID;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.time.temporal.ChronoUnit.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.causeline.engine.archive.MemoryFiles;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.Report;
import io.causeline.report.Story;
import io.causeline.report.StoryQuery;
import io.causeline.report.study.Tried;
import io.causeline.rules.RuleException;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Keys;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** New monitors start from the checkpoints that releases before 0.8.0 wrote of the same scene. */
class OldCheckpointsTest extends OldScene {
  OldCheckpointsTest() throws RuleException {
    super(Scene.withNoSecret(new EngineConfig(256 << 20), RULES));
  }

  /** Each old row may be that of another key, which was made to share its hash. */
  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "0.3.0", "0.5.0", "0.6.0", "0.7.0"})
  void onlyTheKeysThatHadRowsAreUnchecked(String release) throws IOException {
    upgradeFrom(release);
    Instant released = releaseAll();

    assertThat(reports()).containsExactly("paid 8");
    assertThat(scene.counts("paid").held()).as("the release before the upgrade").isOne();
    assertThat(LongStream.rangeClosed(5, 9).filter(it -> scene.isUnderGap("paid", it, released)))
        .containsExactly(5L, 6L, 7L, 9L);
    assertThat(scene.isUnderGap("once", 7, released)).isTrue();
    assertThat(scene.gaps())
        .filteredOn(it -> it.reason().contains("the upgrade"))
        .singleElement()
        .satisfies(it -> assertThat(it.rules()).containsExactly("confirmed"))
        .satisfies(it -> assertThat(it.from()).isCloseTo(firstRelease, within(1, MILLIS)));
    assertThat(scene.counts("confirmed").unchecked()).isOne();
  }

  @Test
  void aLaterCheckpointKeepsThatDoubt() throws IOException {
    upgradeFrom("0.7.0");
    scene.pass(ofSeconds(5));
    scene.checkpoint(false);
    scene.restartMonitors();
    releaseAll();

    assertThat(reports()).containsExactly("paid 8");
  }

  /** They lack the batches with no record, any of which may have declared a loss. */
  @Test
  void aTrialOnItsArchivesTakesNoIdleNodeForHealthy() throws IOException, RuleException {
    for (int monitor = 0; monitor < 2; monitor++) {
      scene.engine.replaceArchive(monitor, archive("0.7.0", monitor));
    }
    scene.restartMonitors();
    scene.pass(ofMinutes(6));
    String early = PAID.replace("48h", "1s");

    assertThat(studies.tryRule(early, "1h").held()).isOne();
    Tried.OfRule unanswered = studies.tryRule(early.replace("preceded", "followed"), "1h");
    assertThat(unanswered.inWords()).startsWith("1 trigger in what could be seen: 1 unchecked");
    assertThat(unanswered.gaps())
        .anyMatch(it -> it.hidesTriggers() && it.reason().contains("before 0.8.0"));
  }

  /** The last release also left its archives. Only they hold the way from the ack of 5. */
  @ParameterizedTest(name = "they are kept: {0}")
  @ValueSource(booleans = {true, false})
  void itsArchivesAnswerASearchAndAStory(boolean kept) throws IOException {
    for (int monitor = 0; monitor < 2; monitor++) {
      scene.engine.replaceArchive(monitor, kept ? archive("0.7.0", monitor) : new MemoryFiles());
    }
    scene.restartMonitors();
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

  @Test
  void oneThatIsCutShortIsLost() throws IOException {
    int partition = Keys.partition("paid", List.of(7L));
    byte[] whole = stored("0.5.0", partition).get(0);
    // Its last two bytes are the copies, which are not read.
    for (int length = 0; length < whole.length - 2; length += 7) {
      assertThat(scene.adopt(partition, List.of(Arrays.copyOf(whole, length)))).isFalse();
    }
  }
}
