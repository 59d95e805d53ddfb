package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.report.Story;
import io.causeline.report.Story.Outcome;
import io.causeline.report.StoryQuery;
import io.causeline.rules.RuleException;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Stories whose events are few, but large or with many effects. */
class LargeStoryTest {
  private static final int MESSAGE_BYTES_MAX = 5 << 20;
  private static final List<String> LABELS =
      IntStream.range(0, 1_000).mapToObj(at -> "x".repeat(50) + at).toList();

  record Manifest(List<Long> shipments) {}

  record Stock(List<String> labels) {}

  private final Scene scene;
  private final Entity dock;
  private final IntSummaryStatistics messages = new IntSummaryStatistics();

  LargeStoryTest() throws RuleException {
    scene =
        new Scene(
            """
            rule first-seen {
              when Dock receives Manifest(shipments[]: s)
              must not be preceded by Dock sends Release(shipment: s) within 1s
              must not be caused by Dock sends Release(shipment: s) within 1s
            }
            rule labelled { never Dock receives Stock(labels[]: "") }
            """);
    dock = scene.east.start("Dock", 1);
    scene.pass(ofSeconds(2));
  }

  private Story tell(StoryQuery query) {
    return SceneSources.tell(scene, query, messages);
  }

  private List<Story> pagesOfTheDock() {
    scene.pass(ofSeconds(8));
    List<Story> pages = new ArrayList<>();
    String next = null;
    do {
      pages.add(tell(StoryQuery.ofActor("Dock/1", "5m").inPagesOf(StoryQuery.LIMIT_MOST, next)));
      next = pages.get(pages.size() - 1).next();
    } while (next != null);
    return pages;
  }

  @Test
  void aPageEndsEarlyIfItsEventsAreManyTriggersAndNoVerdictIsLost() {
    for (long first = 0; first < 60_000; first += 1_000) {
      if (first == 30_000) {
        dock.wakes().sends(new Release(30_500));
      }
      dock.receives(
          scene.fromOutside(new Manifest(LongStream.range(first, first + 1_000).boxed().toList())));
      scene.pass(ofMillis(100));
    }

    List<Story> pages = pagesOfTheDock();

    assertThat(messages.getMax()).isLessThan(1 << 20);
    assertThat(pages.get(0).notes()).anyMatch(note -> note.contains("ends early"));
    assertThat(pages).flatMap(Story::matches).doesNotHaveDuplicates().hasSize(63);
    assertThat(pages)
        .flatMap(Story::verdicts)
        .hasSize(120)
        .filteredOn(verdict -> verdict.outcome() != Outcome.HELD)
        .extracting(Story.Verdict::id)
        .containsExactly(scene.reports().get(0).id());
  }

  @Test
  void soDoesOneWhoseEventsAreLarge() {
    for (int at = 0; at < 300; at++) {
      dock.receives(scene.fromOutside(new Stock(LABELS)));
      scene.pass(ofMillis(30));
    }

    List<Story> pages = pagesOfTheDock();

    assertThat(messages.getMax()).isLessThan(MESSAGE_BYTES_MAX);
    assertThat(pages).flatMap(Story::matches).doesNotHaveDuplicates().hasSize(301);
    assertThat(pages).flatMap(Story::losses).isEmpty();
  }

  @Test
  void causesThatAreTooLargeAreLeftOutWithANote() {
    for (int flow = 0; flow < 40; flow++) {
      dock.wakes();
      for (int hop = 0; hop < 12; hop++) {
        Sent stock = dock.sends(new Stock(LABELS));
        scene.pass(ofMillis(10));
        dock.receives(stock);
      }
      dock.sends(new Release(7));
    }
    scene.pass(ofSeconds(8));

    Story story = tell(StoryQuery.ofKey("7", "5m"));

    assertThat(messages.getMax()).isLessThan(MESSAGE_BYTES_MAX);
    assertThat(story.matches()).hasSize(40);
    assertThat(story.notes()).anyMatch(note -> note.contains("too many or too large"));
  }

  @Test
  void soAreReceivesThatAreTooMany() {
    Entity crane = scene.east.start("Crane", 2);
    for (int step = 0; step < 3; step++) {
      dock.wakes();
      IntStream.range(0, 1_000).mapToObj(at -> dock.sends("go")).toList().forEach(crane::receives);
      scene.pass(ofMillis(100));
    }

    assertThat(pagesOfTheDock().get(0).notes())
        .anyMatch(note -> note.contains("too many or too large"));
  }
}
