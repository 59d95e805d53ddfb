package io.causeline.engine;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.NodeState.Status;
import io.causeline.report.Story;
import io.causeline.report.Story.Outcome;
import io.causeline.report.Story.Verdict;
import io.causeline.report.StoryQuery;
import io.causeline.report.Times;
import io.causeline.rules.RuleException;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Keys;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A story stays true whatever has since been edited or deleted. */
class StoryTest {
  private static final String RULE =
      """
      rule paid {
        when Dock sends Release(shipment: s) or Dock sends Manifest(shipments[]: s)
        must be preceded by any sends Ack(shipment: s) within 1m
      }
      """;
  private static final StoryQuery SEVEN = StoryQuery.ofKey("7", "5m");

  record Manifest(List<Long> shipments) {}

  private final Scene scene;
  private final Entity dock;
  private final Instant start;
  private CapturePlan captured = CapturePlan.EMPTY;
  private long lossesDeletedThrough;

  StoryTest() throws RuleException {
    scene = new Scene(RULE);
    scene.pass(ofSeconds(2));
    dock = scene.east.start("Dock", 1).wakes();
    start = scene.now();
  }

  private void send(Object message) {
    dock.sends(message);
    scene.pass(ofSeconds(8));
  }

  private Story tell(StoryQuery query) {
    return scene.engine.story(
        query, captured, all -> new SceneSources(scene, all, size -> {}, lossesDeletedThrough));
  }

  private void storeGap(String id, Cause cause, @Nullable List<String> nodes) {
    scene.learn(
        new Gap(
                id,
                List.of("paid"),
                start.minusSeconds(1),
                start.plusSeconds(1),
                "why",
                nodes,
                null,
                null,
                List.of())
            .causedBy(cause));
  }

  @Test
  void anEditOfLayoutKeepsTheVerdict() throws RuleException {
    send(new Release(7));
    scene.apply(RULE.replace("Ack(shipment: s)", "Ack( shipment:s )"));

    assertThat(tell(SEVEN).verdicts())
        .extracting(Verdict::outcome)
        .containsExactly(Outcome.VIOLATED);
  }

  @Test
  void aRemovedRuleStillShowsItsReport() throws RuleException {
    send(new Release(7));
    scene.apply("rule other { never Dock fails }");

    for (Story story : List.of(tell(SEVEN), tell(StoryQuery.ofActor("Dock/1", "5m")))) {
      assertThat(story.verdicts())
          .extracting(Verdict::id)
          .containsExactly(scene.reports().get(0).id());
      assertThat(story.notes()).anyMatch(note -> note.endsWith(": paid."));
    }
  }

  @Test
  void aRemovedRuleNamesOnlyTheTriggerOfARace() throws RuleException {
    var race =
        new Scene(
            "rule race { when any sends Release(shipment: s)"
                + " must not be concurrent with any sends Ack(shipment: s) within 2s }");
    race.pass(ofSeconds(3));
    race.west.start("Payment", 7).wakes().sends(new Ack(7));
    race.east.start("Dock", 1).wakes().sends(new Release(7));
    race.pass(ofSeconds(8));
    race.apply("rule other { never Dock fails }");
    Story story =
        race.engine.story(SEVEN, captured, all -> new SceneSources(race, all, size -> {}, 0));

    assertThat(story.verdicts())
        .extracting(Verdict::trigger)
        .containsExactly(race.reports().get(0).trigger());
  }

  @Test
  void itNamesBothEventsIfTheyHaveOnePattern() throws RuleException {
    var race =
        new Scene(
            "rule race { when any sends Release(shipment: s)"
                + " must not be concurrent with any sends Release(shipment: s) within 2s }");
    race.pass(ofSeconds(3));
    race.west.start("Dock", 2).wakes().sends(new Release(7));
    race.east.start("Dock", 1).wakes().sends(new Release(7));
    race.pass(ofSeconds(8));
    race.apply("rule other { never Dock fails }");
    Story story =
        race.engine.story(SEVEN, captured, all -> new SceneSources(race, all, size -> {}, 0));

    assertThat(story.verdicts()).extracting(Verdict::trigger).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void aRemovedRuleShowsItsReportHoweverManyCameLater() throws RuleException {
    send(new Release(7));
    Entity other = scene.east.start("Dock", 2);
    LongStream.rangeClosed(100, 1_100).forEach(it -> other.wakes().sends(new Release(it)));
    scene.pass(ofSeconds(8));
    scene.apply("rule other { never Dock fails }");

    assertThat(scene.reports()).hasSize(1_002);
    assertThat(tell(StoryQuery.ofActor("Dock/1", "5m")).verdicts())
        .extracting(Verdict::outcome)
        .containsExactly(Outcome.VIOLATED);
  }

  @Test
  void aPathFindsOneEntitysChildUnlessAnEntityHasThatId() {
    scene.east.startChild(dock, Manifest.class, "crane").wakes().sends(new Release(7));
    scene.east.startChild(scene.east.start("Dock", 2), Manifest.class, "crane").wakes();
    scene.east.start("Dock", "3/crane", 0).wakes();
    scene.pass(ofSeconds(8));

    for (String path : List.of("Dock/1/crane", "Dock/3/crane")) {
      Story story = tell(StoryQuery.ofActor(path, "5m"));
      assertThat(story.events())
          .filteredOn(event -> story.matches().contains(event.id()))
          .isNotEmpty()
          .allMatch(event -> event.who().equals(path));
    }
  }

  @Test
  void aStoryWithEventsSaysThatOlderRecordsWereNotSearched() {
    send(new Release(7));
    send(new Release(7));

    Story story = tell(StoryQuery.ofKey("7", "5s"));
    assertThat(story.matches()).hasSize(1);
    assertThat(story.notes()).contains("Older records were not searched.");
  }

  @Test
  void anOlderPageEndsWhereTheNewerBegins() {
    send(new Release(7));
    send(new Release(7));

    Story newer = tell(SEVEN.inPagesOf(1, null));
    assertThat(tell(SEVEN.inPagesOf(1, newer.next())).to()).isEqualTo(newer.from());
  }

  @Test
  void effectsAreSoughtPastTheStorysEnd() {
    Scene.Sent release = dock.sends(new Release(7));
    scene.pass(ofSeconds(4));
    scene.west.start("Truck", 3).receives(release);
    scene.pass(ofSeconds(8));

    Instant end = start.plusSeconds(1);
    Story story = tell(new StoryQuery("7", null, null, null, null, end, null, "Release", 9, null));
    assertThat(story.events()).anyMatch(event -> "Truck/3".equals(event.actor()));
  }

  @Test
  void anArchivedSilenceIsOneLossUnlessItsRecordsCameAfterAll() throws RuleException {
    scene.apply(RULE.replace("1m", "1h"));
    scene.pass(ofSeconds(8));
    Instant paused = scene.now();
    send(new Release(7));
    Gap pause =
        new Gap(
            "loss-silence-1",
            List.of("paid"),
            paused,
            scene.now(),
            "why",
            List.of("east"),
            null,
            null,
            List.of());
    // page-47: late checking may leave a close call, though all records have come.
    Map<Integer, Long> everyRange =
        IntStream.range(0, Keys.PARTITIONS)
            .boxed()
            .collect(toMap(it -> it, it -> it == 0 ? 1L : 0));
    scene.learn(pause.causedBy(Cause.NODE_SILENT).withCheckedLate(everyRange));
    scene.west.fallsSilent();
    scene.pass(ofMinutes(20));

    assertThat(tell(StoryQuery.ofKey("7", "1h")).losses())
        .filteredOn(loss -> loss.to().isAfter(paused))
        .extracting(Story.Loss::nodes)
        .containsExactly(List.of("west"));
  }

  @Test
  void aDeletedNodeMayBeTheOneThatAGapNames() {
    dock.sends(new Ack(7));
    send(new Release(7));
    storeGap("near", Cause.NEAR_LOSS, List.of("east"));
    assertThat(tell(SEVEN).verdicts())
        .extracting(Verdict::outcome)
        .containsExactly(Outcome.UNCHECKED);

    scene.engine.roster(List.of(), Times.micros(scene.now()));

    assertThat(tell(SEVEN).verdicts())
        .extracting(Verdict::outcome)
        .containsExactly(Outcome.UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({
    "unheard-1, OUTAGE, 1",
    "loss-1, CLOCK_WRONG, 1",
    "loss-silence-1, NODE_SILENT, 0",
    "slow, BEHIND, 0"
  })
  void aStoredGapOfMissingRecordsIsALoss(String id, Cause cause, int losses) {
    send(new Release(8));
    storeGap(id, cause, null);

    assertThat(tell(SEVEN).losses()).hasSize(losses);
  }

  @Test
  void aLossThatTheLogAndAGapBothTellIsOneLine() {
    scene.east.declaresLoss("a hook failed");
    send(new Release(7));

    assertThat(tell(SEVEN).losses()).extracting(Story.Loss::nodes).containsExactly(List.of("east"));
  }

  @Test
  void aStoryIsToldBesideANodeWhoseClockIsWrong() {
    send(new Release(7));
    // Only a batch that covers a whole slice makes its node count as absent.
    scene.west.paused = true;
    scene.west.start("Gate", 1).wakes();
    scene.pass(ofSeconds(1));
    scene.west.statesClockError(ofSeconds(1));
    scene.west.paused = false;
    dock.wakes();
    send(new Release(7));

    Story story = tell(SEVEN);
    assertThat(story.matches()).hasSize(2);
    assertThat(story.losses()).extracting(Story.Loss::nodes).containsExactly(List.of("west"));
  }

  @Test
  void soIsOneWhoseClockWasWrongAsItCameBackFromASilence() {
    scene.west.fallsSilent();
    scene.pass(ofSeconds(10));
    Instant woke = scene.now();
    scene.west.statesClockError(ofSeconds(10));
    scene.pass(ofSeconds(2));
    scene.west.becomes(Status.LIVE);
    scene.pass(ofSeconds(12));

    assertThat(tell(SEVEN).losses())
        .anyMatch(loss -> loss.reason().contains("clock") && !loss.to().isBefore(woke));
  }

  @Test
  void timeWhoseGapsAreDeletedMayLackRecords() {
    send(new Release(7));
    lossesDeletedThrough = Times.micros(start);

    assertThat(tell(SEVEN).losses()).extracting(Story.Loss::to).containsExactly(start);
  }

  @Test
  void quietTimeIsSearchedInFewRounds() throws RuleException {
    var config = new EngineConfig(256 << 20);
    config.searchMicros = 3_600_000_000L;
    Scene quiet = new Scene(config, RULE);
    quiet.east.start("Dock", 1).wakes().sends(new Release(7));
    quiet.pass(ofMinutes(35));
    int[] stretches = {0};
    Story story =
        quiet.engine.story(
            StoryQuery.ofKey("7", "1h"),
            captured,
            all ->
                new SceneSources(
                    quiet,
                    message -> {
                      stretches[0] += message[0] == 0 ? 1 : 0;
                      return all.apply(message);
                    },
                    size -> {},
                    0));

    assertThat(story.matches()).hasSize(1);
    assertThat(stretches[0]).as("messages that ask for a scan").isBetween(1, 15);
  }

  @Test
  void aViolationNamesItsElement() {
    dock.sends(new Ack(7));
    send(new Manifest(List.of(7L, 8L, 9L)));

    assertThat(tell(SEVEN).verdicts().stream().map(Verdict::bindings).toList())
        .isEqualTo(List.of(Map.of("s", 8L), Map.of("s", 9L)));
  }

  @Test
  void aStoryWithEventsSaysWhatIsHashedToo() {
    send(new Release(7));
    captured = new CapturePlan(1, List.of(), List.of("item"), List.of(), List.of(), List.of());

    assertThat(tell(SEVEN).notes()).anyMatch(note -> note.contains("hashes of item"));
  }
}
