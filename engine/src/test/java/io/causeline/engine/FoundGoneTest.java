package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.Scene.Strand;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.NameRecord;
import io.causeline.recorder.BuiltIn;
import io.causeline.report.Event;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Finding an actor gone comes after its end, and is not caused by it. */
class FoundGoneTest {
  private static final String RULES =
      """
      rule preceded { when any sends Release(shipment: s) must be preceded by any receives Ack(shipment: s) within 1h }
      rule through { when any sends Release(shipment: s) must be preceded by any receives Ack(shipment: s) through Clerk within 1h }
      rule caused { when any sends Release(shipment: s) must be caused by any receives Ack(shipment: s) }
      rule forbidden { when any sends Release(shipment: s) must not be preceded by any receives Ack(shipment: s) within 1h }
      """;

  private Scene scene = new Scene(RULES);

  FoundGoneTest() throws RuleException {}

  private Sent paysAndEnds() {
    Sent end =
        scene.west.start("Payment", 7).receives(scene.fromOutside(new Ack(7))).frees("till-7");
    scene.pass(ofSeconds(1));
    return end;
  }

  private List<String> verdicts() {
    scene.pass(ofSeconds(2));
    return Stream.of("preceded", "through", "caused")
        .map(scene::counts)
        .map(FoundGoneTest::verdict)
        .toList();
  }

  private static String verdict(RuleCounts counts) {
    assertThat(counts.triggers()).isEqualTo(1);
    assertThat(counts.open()).isZero();
    return counts.held() == 1 ? "held" : counts.violated() == 1 ? "violated" : "unchecked";
  }

  private List<String> forbiddenPath() {
    Report report =
        scene.reports().stream()
            .filter(it -> it.rule().equals("forbidden"))
            .findAny()
            .orElseThrow();
    Map<String, Event.Kind> kinds =
        report.events().stream().collect(Collectors.toMap(Event::id, Event::kind));
    return report.links().stream()
        .map(link -> kinds.get(link.from()) + " " + link.kind() + " " + kinds.get(link.to()))
        .toList();
  }

  @Test
  void aListenerComesAfterTheEndThatItsDeadLetterMissed() {
    Sent end = paysAndEnds();
    Sent letter = scene.west.start("Auditor", 1).wakes().sends("audit");
    Sent notice = scene.west.thread("dispatcher").loses(letter, end);
    scene.west.start("Dock", 1).receives(notice).sends(new Release(7));

    assertThat(verdicts()).containsExactly("held", "held", "violated");
    assertThat(forbiddenPath())
        .containsOnlyOnce(
            "RECEIVE SAME_ACTOR STOP",
            "STOP FOUND_GONE DEAD_LETTER",
            "SEND MESSAGE DEAD_LETTER",
            "DEAD_LETTER MESSAGE RECEIVE");
  }

  @Test
  void aThroughDoesNotPassAFinderThatItDoesNotName() {
    Sent end = paysAndEnds();
    Strand finder = scene.west.task(scene.west.start("Auditor", 1).wakes());
    Sent word = finder.findsGone(end).sends(BuiltIn.COMPLETION);
    scene.west.start("Dock", 1).receives(word).sends(new Release(7));

    assertThat(verdicts()).containsExactly("held", "violated", "violated");
  }

  @Test
  void aForgottenNameIsFoundInTheArchives() {
    paysAndEnds();
    scene.pass(ofMinutes(3));
    scene.west.thread("main").findsFree("till-7").sends(new Release(7));

    assertThat(verdicts()).containsExactly("held", "held", "violated");
    assertThat(forbiddenPath()).contains("RECEIVE SAME_ACTOR STOP", "STOP FOUND_GONE SEND");
  }

  @ParameterizedTest
  @CsvSource({
    "false, till-7, held",
    "false, till-8, violated",
    "false, t*-?, held",
    "false, dock-*, violated",
    "true, till-7, held",
    "true, till-8, violated",
    "true, *, held",
    "true, till-*, unchecked"
  })
  void onlyTheNamesThatFitOrder(boolean hashed, String name, String verdict) throws RuleException {
    scene = hashed ? new Scene("hash actor Payment\n" + RULES) : scene;
    paysAndEnds();
    Strand finder = scene.west.thread("main");
    (name.contains("*") ? finder.findsNone(name) : finder.findsFree(name)).sends(new Release(7));

    assertThat(verdicts()).containsExactly(verdict, verdict, "violated");
  }

  /** A clerk hears of the Ack, and runs children, while a dock looks for some by a pattern. */
  private long megabytesToSearchPast(int children, IntFunction<String> pattern)
      throws RuleException {
    scene = new Scene(RULES.lines().findFirst().orElseThrow());
    var clerk = scene.west.start("Clerk", 1);
    clerk.receives(scene.fromOutside(new Ack(7)));
    Strand finder = scene.west.thread("main");
    for (int child = 0; child < children; child++) {
      scene.west.start("Worker", child).receives(clerk.wakes().sends("job")).frees("w" + child);
      finder.findsNone(pattern.apply(child));
      scene.pass(ofMillis(child % 100 == 0 ? 100 : 0));
    }
    finder.sends(new Release(7));
    return Allocation.megabytesOf(() -> scene.pass(ofSeconds(3)));
  }

  @Test
  void aSearchPastOneWildcardGrowsNoFasterThanTheEnds() throws RuleException {
    long few = megabytesToSearchPast(300, child -> "urgent-*");

    assertThat(megabytesToSearchPast(3_000, child -> "urgent-*")).isLessThan(20 * few);
    assertThat(scene.reports()).hasSize(1);
    assertThat(scene.gaps()).isEmpty();
  }

  @Test
  void onePastTooManyDifferentWildcardsEndsUnderAGap() throws RuleException {
    megabytesToSearchPast(6_000, child -> "urgent-" + child + "*");

    assertThat(verdict(scene.counts("preceded"))).isEqualTo("unchecked");
    assertThat(scene.gaps()).singleElement().matches(gap -> gap.reason().contains("budget"));
  }

  @Test
  void twoHashesUnderOneKeyAreTwoNames() {
    var till = name("#till", 5);

    assertThat(NameRecord.fit(till, name("#till", 5))).isEqualTo(Answer.YES);
    assertThat(NameRecord.fit(till, name("#dock", 5))).isEqualTo(Answer.NO);
    assertThat(NameRecord.fit(till, name("#dock", 6))).isEqualTo(Answer.UNKNOWN);
  }

  /** Every path of one depth at one address has the same buckets. */
  private static NameRecord.Name name(String path, long idScheme) {
    return new NameRecord.Name(Arrays.asList(null, 1L, 1L, path, "#user", null, 0L), idScheme);
  }

  @Test
  void aNameThatWasFreedBeforeIdsWereHashedIsInDoubt() throws RuleException {
    paysAndEnds();
    scene.apply("hash actor Customer\n" + RULES);
    scene.west.takePlan();
    scene.east.takePlan();
    scene.pass(ofSeconds(1));
    scene.west.thread("main").findsFree("till-7").sends(new Release(7));

    assertThat(verdicts()).startsWith("unchecked", "unchecked");
  }

  @Test
  void theEndIsFollowedToAFinderWhoseLaterPastIsLong() {
    paysAndEnds();
    Entity dock = scene.west.start("Dock", 1);
    dock.receives(scene.west.thread("main").findsFree("till-7").sends("gone"));
    for (int step = 0; step < 200; step++) {
      scene.pass(ofSeconds(1).dividedBy(10));
      dock.wakes();
    }
    dock.wakes().sends(new Release(7));

    assertThat(verdicts()).containsExactly("held", "violated", "violated");
  }
}
