package io.causeline.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Event;
import io.causeline.report.Gap;
import io.causeline.report.HangsOn;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.rules.RuleCompiler;
import io.causeline.truth.Field;
import io.causeline.truth.MessageType;
import io.causeline.truth.Schema;
import io.causeline.truth.Surroundings;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthLog;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A race's suspect has only the values that its possible {@code when} events share. */
class RaceSuspectsTest {
  private static final long START = 1_800_000_000_000_000L;
  private static final Instant AT = Times.instant(START);
  private static final String RULE =
      """
      rule r {
        when any sends Plan(truck: t) then any sends Release(shipment: s)
        must not be concurrent with any sends Cancel(shipment: s) within 1s
      }
      """;

  private long now = START;

  /** Only the plan for truck 1 is ordered before the release. A loss could order the other too. */
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 1"})
  void itMayLeaveOutOnlyAValueThatCouldBeAnother(long otherTruck, long suspected) throws Exception {
    var schema = new Schema();
    MessageType plan = schema.message("Plan", Field.number("truck"));
    MessageType release = schema.message("Release", Field.number("shipment"));
    MessageType cancel = schema.message("Cancel", Field.number("shipment"));
    TruthLog log = TruthLog.inMemory(0, "east", schema, () -> now++);
    log.rootSend(plan, otherTruck);
    int thread = log.thread(Surroundings.NONE);
    log.send(thread, plan, 1);
    log.send(thread, release, 7);
    log.rootSend(cancel, 7);
    var gap = new Gap("g", List.of("r"), AT, null, "lost", null, null, null, List.of(suspect()));

    Outcome outcome =
        new Verifier(Truth.of(List.of(log)), Duration.ofMillis(1))
            .check(
                RuleCompiler.compile("r.rules", RULE),
                new Claims(List.of(), List.of(gap), List.of(), false));

    assertThat(outcome.underGap()).isOne();
    assertThat(outcome.suspected()).isEqualTo(suspected);
  }

  private static Report suspect() {
    List<Event> events = List.of(sendOf("Release"), sendOf("Cancel"));
    return new Report(
            "s",
            "r",
            1,
            "",
            "",
            Map.of("s", 7L),
            "Release",
            List.of("Cancel"),
            null,
            false,
            null,
            AT,
            AT,
            events,
            List.of())
        .hangingOn(new HangsOn("g", "lost", null, null, null));
  }

  private static Event sendOf(String message) {
    Map<String, Object> fields = Map.of("shipment", 7L);
    return new Event(
        message, Event.Kind.SEND, "east", null, null, null, null, false, message, fields, AT);
  }
}
