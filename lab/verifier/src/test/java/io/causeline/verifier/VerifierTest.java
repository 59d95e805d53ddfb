package io.causeline.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.report.Event;
import io.causeline.report.Gap;
import io.causeline.report.Link;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.truth.ActorKind;
import io.causeline.truth.Field;
import io.causeline.truth.MessageType;
import io.causeline.truth.Schema;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthLog;
import io.causeline.wire.Keys;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** One run, a true report of it, and that report spoiled in each way that the verifier must see. */
class VerifierTest {
  private static final long START = 1_800_000_000_000_000L;
  private static final long SECOND = 1_000_000;
  private static final String RULE =
      """
      rule paid {
        when Dock sends Release(shipment: s)
        must be preceded by Payment sends Ack(shipment: s)
      }
      """;

  private final Verifier verifier;
  private final List<Event> events = new ArrayList<>(chainOf(1, 1, 0));
  private final List<Link> links = new ArrayList<>(linksOfChain());
  private long now = START;

  /** Shipment 1's ack is earlier only on the clock. Shipment 2's reaches the dock in time. */
  VerifierTest() throws IOException {
    var schema = new Schema();
    MessageType capture = schema.message("Capture", Field.number("shipment"));
    MessageType ack = schema.message("Ack", Field.number("shipment"));
    MessageType request = schema.message("Request", Field.number("shipment"));
    MessageType release = schema.message("Release", Field.number("shipment"));
    ActorKind payments = schema.entity("Payment", Field.number("id"));
    ActorKind docks = schema.entity("Dock", Field.prefixed("id", "D-"));
    TruthLog west = TruthLog.inMemory(0, "west", schema, () -> now++);
    TruthLog east = TruthLog.inMemory(1, "east", schema, () -> now++);
    int dock = east.start(docks, 7);
    for (long shipment = 1; shipment <= 2; shipment++) {
      int payment = west.start(payments, shipment);
      west.receive(payment, west.rootSend(capture, shipment));
      long acked = west.send(payment, ack, shipment);
      if (shipment == 2) {
        east.receive(dock, acked);
      }
      east.receive(dock, west.rootSend(request, shipment));
      east.send(dock, release, shipment);
      now += SECOND;
    }
    west.close();
    verifier = new Verifier(Truth.of(List.of(west, east)), Duration.ofMillis(1));
  }

  @Test
  void passesATrueReport() throws RuleException {
    Outcome outcome = check(report("r1", 1));
    assertThat(outcome.details()).isEmpty();
    assertThat(outcome.passed()).isTrue();
    assertThat(List.of(outcome.messages(), outcome.triggers(), outcome.violations()))
        .containsExactly(8L, 2L, 1L);
    assertThat(outcome.reported()).isEqualTo(1);
    assertThat(outcome.delayMaxMs()).isBetween(499L, 500L);
  }

  @Test
  void failsAForgedLink() throws RuleException {
    links.add(new Link("ack", "requested", Link.Kind.MESSAGE));
    links.add(new Link("captured", "release", Link.Kind.SAME_ACTOR));
    links.add(new Link("release", "requested", Link.Kind.SAME_ACTOR));
    assertFails(check(report("r1", 1)), Outcome::falseLinks, 3);
  }

  @Test
  void failsALinkFromAnActorThatNobodyFoundGone() throws RuleException {
    links.add(new Link("request", "release", Link.Kind.FOUND_GONE));
    assertFails(check(report("r1", 1)), Outcome::falseLinks, 1);
  }

  @Test
  void failsAnInventedEvent() throws RuleException {
    events.add(event("extra", Event.Kind.SEND, "east", "Dock/D-7", 1L, "Ack", 1, 0));
    assertFails(check(report("r1", 1)), Outcome::falseLinks, 1);
  }

  @Test
  void failsAChainThatLacksAnyOneEvent() throws RuleException {
    for (String id : List.of("request", "requested", "capture", "captured", "ack")) {
      Report whole = report("r1", 1);
      Report shortened =
          report(
              "r1",
              1,
              whole.events().stream().filter(event -> !event.id().equals(id)).toList(),
              links.stream().filter(l -> !l.from().equals(id) && !l.to().equals(id)).toList(),
              id.equals("ack") ? List.of() : List.of("ack"),
              false);
      assertFails(check(shortened), Outcome::shortChains, 1);
    }
  }

  @Test
  void failsAChainThatLacksALink() throws RuleException {
    links.remove(0);
    assertFails(check(report("r1", 1)), Outcome::shortChains, 1);
  }

  @Test
  void failsAReportOfAClauseThatHeld() throws RuleException {
    Report untrue = report("r2", 2, chainOf(2, 3, SECOND), links, List.of("ack"), true);
    assertFails(check(report("r1", 1), untrue), Outcome::falseReports, 1);
  }

  @Test
  void failsWrongBindings() throws RuleException {
    assertFails(check(report("r1", 1), report("r2", 2)), Outcome::falseReports, 1);
  }

  @Test
  void failsTwoIdsForOneViolation() throws RuleException {
    assertFails(check(report("r1", 1), report("r2", 1)), Outcome::falseReports, 1);
  }

  @Test
  void failsADroppedReport() throws RuleException {
    Outcome outcome = check();
    assertFails(outcome, Outcome::missed, 1);
    assertThat(outcome.details().get(0)).contains("Dock/D-7 step 1 send Release{shipment=1}");
  }

  @Test
  void failsAReportThatAClientSawLate() throws RuleException {
    Report report = report("r1", 1);
    List<Sighting> seen = List.of(Sighting.of(START + 10 * SECOND + 1_000, report));
    Outcome outcome = check(new Claims(List.of(report), List.of(), seen, false));
    assertFails(outcome, Outcome::late, 1);
    assertThat(outcome.lateSpans()).hasSize(1);
    Outcome.LateSpan span = outcome.lateSpans().get(0);
    assertThat(Times.micros(span.seenAt())).isEqualTo(seen.get(0).at());
    assertThat(Times.micros(span.settledAt())).isBetween(START, START + 999);
  }

  @Test
  void failsAReportThatShrankButNotOneThatGrew() throws RuleException {
    Report whole = report("r1", 1);
    Report part = report("r1", 1, events.subList(0, 3), links.subList(0, 2), List.of(), true);
    Claims grown = new Claims(List.of(whole), List.of(), List.of(Sighting.of(START, part)), false);
    assertThat(check(grown).passed()).isTrue();
    Claims shrunk = new Claims(List.of(part), List.of(), List.of(Sighting.of(START, whole)), false);
    assertThat(check(shrunk).changed()).isEqualTo(1);
    Claims lost = new Claims(List.of(), List.of(), List.of(Sighting.of(START, whole)), false);
    assertThat(check(lost).changed()).isEqualTo(1);
  }

  @Test
  void failsAReportWhoseCompletenessChanged() throws RuleException {
    Report cut = report("r1", 1, events, links, List.of("ack"), false);
    List<Sighting> seen = List.of(Sighting.of(START, report("r1", 1)));
    assertFails(check(new Claims(List.of(cut), List.of(), seen, false)), Outcome::changed, 1);
  }

  @Test
  void failsARunInWhichNothingWasChecked() throws RuleException {
    var all =
        new Gap(
            "g", List.of("paid"), Times.instant(START), null, "test", null, null, null, List.of());
    assertThat(checkGap(all, START).passed()).isFalse();

    var neverBroken =
        RuleCompiler.compile("r", RULE.replace("Payment sends Ack", "any sends Request"));
    Function<Map<String, Instant>, Outcome> checkedThrough =
        byNode ->
            verifier.check(
                neverBroken, new Claims(List.of(), List.of(), List.of(), false, Map.of(), byNode));
    Instant end = Times.instant(START + 9 * SECOND);
    assertThat(checkedThrough.apply(Map.of("east", end)).passed()).isTrue();
    assertThat(checkedThrough.apply(Map.of("another", end)).passed()).isFalse();
    assertThat(checkedThrough.apply(Map.of("east", end.minusSeconds(60))).passed()).isFalse();
  }

  @Test
  void failsAChainThatStopsAtItsTriggerThoughThatLedToTheActor() throws RuleException {
    var rule =
        RuleCompiler.compile(
            "r",
            "rule paid { when any sends Request(shipment: s) must cause Dock sends Never within 1500ms }");
    Function<Integer, Outcome> withEvents =
        count ->
            verifier.check(
                rule,
                new Claims(
                    List.of(
                        new Report(
                            "r",
                            "paid",
                            1,
                            "",
                            "",
                            Map.of("s", 1L),
                            "request",
                            List.of(),
                            "Never",
                            true,
                            null,
                            Times.instant(START),
                            null,
                            events.subList(0, count),
                            links.subList(0, count - 1))),
                    List.of(),
                    List.of(),
                    false));
    assertFails(withEvents.apply(1), Outcome::shortChains, 1);
    assertThat(withEvents.apply(2).details()).isEmpty();
  }

  @Test
  void aTriggerIsCheckedLateOnlyIfItsOwnRangeWasWithNoneLeft() throws RuleException {
    int partition = Keys.partition("paid", List.of(1L));
    Gap gap = gap("paid", 0, "east", 1, partition);
    Outcome late = checkGap(gap.checkedLateIn(partition, 0), START);
    assertThat(late.uncheckedShare()).isEqualTo(0.5);
    assertThat(late.neverCheckedShare()).isZero();
    for (Gap open :
        List.of(gap, gap.checkedLateIn(partition + 1, 0), gap.checkedLateIn(partition, 3))) {
      assertThat(checkGap(open, START).neverCheckedShare()).isEqualTo(0.5);
    }
  }

  @Test
  void aGapThatWasCheckedLateWithNoneLeftExcusesNoMiss() throws RuleException {
    int partition = Keys.partition("paid", List.of(1L));
    Gap gap = gap("paid", 0, "east", 1, partition);
    assertThat(checkGap(gap.checkedLateIn(partition, 0), START).details())
        .singleElement()
        .asString()
        .contains("late checking left none");
    assertThat(checkGap(gap.checkedLateIn(partition, 1), START).passed()).isTrue();
    assertThat(checkGap(gap.checkedLateIn(partition + 1, 0), START).passed()).isTrue();
  }

  @Test
  void countsOnlyTheSuspectsThatAreViolations() throws RuleException {
    Gap gap = gap("paid", 0, "east", 1, Keys.partition("paid", List.of(1L)));
    assertThat(checkGap(gap.withSuspects(List.of(report("a", 1))), START).suspected()).isOne();
    Outcome wrong = checkGap(gap.withSuspects(List.of(report("a", 2))), START);
    assertThat(wrong.suspected()).isZero();
    assertThat(wrong.passed()).isTrue();
  }

  @Test
  void acceptsOnlyAGapThatNamesTheTrigger() throws RuleException {
    int partition = Keys.partition("paid", List.of(1L));
    Outcome covered = checkGap(gap("paid", 0, "east", 1, partition), START);
    assertThat(covered.passed()).isTrue();
    assertThat(covered.underGap()).isEqualTo(1);
    assertThat(covered.uncheckedShare()).isEqualTo(0.5);
    for (Gap beside :
        List.of(
            gap("other", 0, "east", 1, partition),
            gap("paid", SECOND / 4, "east", 1, partition),
            gap("paid", 0, "west", 1, partition),
            gap("paid", 0, "east", 2, partition),
            gap("paid", 0, "east", 1, partition + 1))) {
      assertFails(checkGap(beside, START), Outcome::missed, 1);
    }
    assertFails(
        checkGap(gap("paid", 0, "east", 1, partition), START + 11 * SECOND), Outcome::late, 1);
  }

  @Test
  void requiresNoDeadlineThatFallsAfterTheLog() throws RuleException {
    String rule =
        "rule r { when Dock sends Release must be followed by any sends Never within %s }";
    var nothing = new Claims(List.of(), List.of(), List.of(), false);
    assertThat(
            verifier.check(RuleCompiler.compile("r", rule.formatted("1500ms")), nothing).missed())
        .isEqualTo(1);
    assertThat(verifier.check(RuleCompiler.compile("r", rule.formatted("3s")), nothing).missed())
        .isZero();
  }

  @Test
  void aGapThatClosesWithoutATriggerBeforeItsReportExcusesNoDelay() throws RuleException {
    assertFails(checkLateReportWithAGapSeenClosedAt(START - SECOND), Outcome::late, 1);
    assertFails(checkLateReportWithAGapSeenClosedAt(START + SECOND), Outcome::late, 1);
    assertFails(checkLateReportWithAGapSeenClosedAt(START + 11 * SECOND), Outcome::late, 1);
    assertThat(checkLateReportWithAGapSeenClosedAt(START + 12 * SECOND).late()).isZero();
  }

  private Outcome checkLateReportWithAGapSeenClosedAt(long time) throws RuleException {
    Report report = report("a", 1);
    Instant from = Times.instant(START - 5 * SECOND);
    var open =
        new Gap("g", List.of(report.rule()), from, null, "test", null, null, null, List.of());
    List<Sighting> sightings =
        List.of(
            Sighting.of(START - 4 * SECOND, open),
            Sighting.of(time, open.endingAt(from.plusSeconds(2))),
            Sighting.of(START + 12 * SECOND, report));
    return check(new Claims(List.of(report), List.of(), sightings, false));
  }

  @Test
  void refusesAFieldThatTheLogLacks() {
    var nothing = new Claims(List.of(), List.of(), List.of(), false);
    assertThatThrownBy(
            () ->
                verifier.check(RuleCompiler.compile("r", RULE.replace("shipment", "id")), nothing))
        .isInstanceOf(CannotVerify.class)
        .hasMessageContaining("Release.id");
  }

  private static void assertFails(Outcome outcome, ToLongFunction<Outcome> count, int times) {
    assertThat(outcome.passed()).isFalse();
    assertThat(count.applyAsLong(outcome)).as(outcome.details().toString()).isEqualTo(times);
    assertThat(outcome.details()).hasSize(times);
  }

  private Outcome check(Report... reports) throws RuleException {
    return check(new Claims(List.of(reports), List.of(), List.of(), false));
  }

  private Outcome checkGap(Gap gap, long seenAt) throws RuleException {
    return check(new Claims(List.of(), List.of(gap), List.of(Sighting.of(seenAt, gap)), false));
  }

  private Outcome check(Claims claims) throws RuleException {
    return verifier.check(RuleCompiler.compile("paid.rules", RULE), claims);
  }

  private static Gap gap(String rule, long from, String node, long shipment, int partition) {
    return new Gap(
        "g",
        List.of(rule),
        Times.instant(START + from),
        Times.instant(START + SECOND / 2),
        "test",
        List.of(node),
        List.of(Map.of("s", shipment)),
        List.of(partition),
        List.of());
  }

  private Report report(String id, long shipment) {
    return report(id, shipment, events, links, List.of("ack"), true);
  }

  private static Report report(
      String id,
      long shipment,
      List<Event> events,
      List<Link> links,
      List<String> matches,
      boolean complete) {
    return new Report(
        id,
        "paid",
        1,
        "",
        "",
        Map.of("s", shipment),
        "release",
        matches,
        null,
        complete,
        null,
        Times.instant(START),
        Times.instant(START + SECOND / 2),
        events,
        links);
  }

  private static List<Event> chainOf(long shipment, long dockStep, long at) {
    String payment = "Payment/" + shipment;
    return List.of(
        event("request", Event.Kind.SEND, "west", null, null, "Request", shipment, at),
        event(
            "requested", Event.Kind.RECEIVE, "east", "Dock/D-7", dockStep, "Request", shipment, at),
        event("release", Event.Kind.SEND, "east", "Dock/D-7", dockStep, "Release", shipment, at),
        event("capture", Event.Kind.SEND, "west", null, null, "Capture", shipment, at),
        event("captured", Event.Kind.RECEIVE, "west", payment, 1L, "Capture", shipment, at),
        event("ack", Event.Kind.SEND, "west", payment, 1L, "Ack", shipment, at));
  }

  private static List<Link> linksOfChain() {
    return List.of(
        new Link("request", "requested", Link.Kind.MESSAGE),
        new Link("requested", "release", Link.Kind.SAME_ACTOR),
        new Link("capture", "captured", Link.Kind.MESSAGE),
        new Link("captured", "ack", Link.Kind.SAME_ACTOR));
  }

  private static Event event(
      String id,
      Event.Kind kind,
      String node,
      @Nullable String actor,
      @Nullable Long step,
      String message,
      long shipment,
      long at) {
    Map<String, Object> fields = Map.of("shipment", shipment);
    return new Event(
        id, kind, node, actor, null, null, step, false, message, fields, Times.instant(START + at));
  }
}
