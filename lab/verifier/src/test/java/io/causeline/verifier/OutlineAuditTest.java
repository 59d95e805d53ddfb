package io.causeline.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Event;
import io.causeline.report.Link;
import io.causeline.report.Report;
import io.causeline.report.Standing;
import io.causeline.report.outline.Outline;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** The property test's chains are short. These are as long and as tangled as Ditto's. */
class OutlineAuditTest {
  private static final int ROWS_OF_A_SCREEN = 30;
  private static final List<String> MESSAGES =
      List.of("(callback)", "(completion)", "(completion)", "(timer)", "(Kafka record)", "A", "B");

  @Test
  void noFoldHidesAMarkedEventOrInventsOrLosesALink() {
    for (int seed = 0; seed < 1_500; seed++) {
      Report report = randomReport(new Random(seed));
      Outline outline = Outline.of(report);

      assertThat(OutlineAudit.faults(report, outline)).as("seed %d", seed).isEmpty();
      assertThat(OutlineAudit.faults(report, Outline.whole(report))).as("seed %d", seed).isEmpty();
      assertThat(Outline.whole(report).rows()).hasSameSizeAs(report.events());
      assertThat(outline.rows())
          .as("seed %d", seed)
          .hasSizeLessThanOrEqualTo(Math.min(ROWS_OF_A_SCREEN, report.events().size()));
    }
  }

  @Test
  void theAuditNoticesEachKindOfFault() {
    Report report = randomReport(new Random(4));
    Outline right = Outline.of(report);
    Outline.Path folded =
        right.links().stream().filter(it -> it.via().size() > 1).findFirst().orElseThrow();
    var shortcut = new Outline.Path(folded.from(), folded.to(), Outline.Kind.MESSAGE, List.of());

    assertThat(faultsWithLinks(report, all -> List.of())).anyMatch(it -> it.contains("loses"));
    assertThat(faultsWithLinks(report, all -> List.of(shortcut)))
        .anyMatch(it -> it.contains("no path"));
    List<Outline.Row> withoutForks =
        right.rows().stream().filter(row -> !row.parts().contains(Outline.Part.FORK)).toList();
    assertThat(OutlineAudit.faults(report, new Outline(withoutForks, right.links(), List.of())))
        .anyMatch(it -> it.contains("hides"))
        .anyMatch(it -> it.contains("each event once"));
  }

  private static List<String> faultsWithLinks(
      Report report, UnaryOperator<List<Outline.Path>> change) {
    Outline right = Outline.of(report);
    return OutlineAudit.faults(
        report, new Outline(right.rows(), change.apply(right.links()), right.why()));
  }

  private static Report randomReport(Random dice) {
    int size = 2 + dice.nextInt(dice.nextBoolean() ? 500 : 40);
    List<Event> events = new ArrayList<>();
    Set<Link> links = new LinkedHashSet<>();
    for (int at = 0; at < size; at++) {
      events.add(next(dice, events, links));
    }
    List<String> matches = new ArrayList<>();
    for (int left = dice.nextInt(4); left > 0; left--) {
      int at = dice.nextInt(size);
      var standing =
          new Standing(
              Standing.Order.EARLIER,
              "e" + dice.nextInt(at + 1),
              "It is early.",
              "e" + dice.nextInt(at + 1),
              dice.nextBoolean() ? "e" + dice.nextInt(size) : null);
      events.set(at, events.get(at).asMatch(standing));
      matches.add("e" + at);
    }
    return new Report(
        "id",
        "rule",
        1,
        "",
        "",
        Map.of(),
        "e" + dice.nextInt(size),
        matches,
        null,
        true,
        null,
        Instant.EPOCH,
        null,
        events,
        List.copyOf(links));
  }

  /** It mostly follows a recent event. Clocks are skewed, and now and then they leap. */
  private static Event next(Random dice, List<Event> events, Set<Link> links) {
    int at = events.size();
    String id = "e" + at;
    Event last = at == 0 || dice.nextInt(30) == 0 ? null : recent(dice, events);
    boolean receives = last != null && last.kind() == Event.Kind.SEND && dice.nextInt(5) > 0;
    if (last != null) {
      Link.Kind other = dice.nextInt(40) == 0 ? Link.Kind.FOUND_GONE : Link.Kind.SAME_ACTOR;
      links.add(new Link(last.id(), id, receives ? Link.Kind.MESSAGE : other));
      if (dice.nextInt(4) == 0) {
        links.add(new Link(recent(dice, events).id(), id, Link.Kind.SAME_ACTOR));
      }
    }
    int who = dice.nextInt(8);
    String actor = last != null && !receives ? last.actor() : who == 0 ? null : "Actor/" + who;
    Instant time = at == 0 ? Instant.EPOCH : events.get(at - 1).time();
    return new Event(
        id,
        receives
            ? Event.Kind.RECEIVE
            : dice.nextInt(12) == 0 ? Event.Kind.PERSIST : Event.Kind.SEND,
        "node",
        actor,
        null,
        actor == null ? "main" : null,
        actor == null ? null : (Long) (long) dice.nextInt(2),
        dice.nextBoolean(),
        last != null && receives ? last.message() : MESSAGES.get(dice.nextInt(MESSAGES.size())),
        Map.of(),
        time.plusMillis(dice.nextInt(50) == 0 ? 5_000 : dice.nextInt(5) - 1));
  }

  private static Event recent(Random dice, List<Event> events) {
    int reach = Math.min(events.size(), dice.nextInt(10) == 0 ? 200 : 3);
    return events.get(events.size() - 1 - dice.nextInt(reach));
  }
}
