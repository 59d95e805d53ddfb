package io.causeline.monitor.check;

import io.causeline.ledger.Overdue;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.View;
import io.causeline.report.Event;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.OpenSince;
import io.causeline.report.Report;
import io.causeline.report.coverage.Reviews;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Findings and views for tests. */
final class Samples {
  private Samples() {}

  /** A chain of one event a second, of which the last is the trigger. */
  static Report report(String rule, Instant triggered, int events) {
    List<Event> chain =
        IntStream.rangeClosed(1 - events, 0).mapToObj(at -> event(at, triggered)).toList();
    return new Report(
        rule + triggered,
        rule,
        1,
        "",
        "",
        Map.of(),
        "0",
        List.of(),
        null,
        false,
        null,
        triggered,
        null,
        chain,
        List.of());
  }

  static Gap gap(String id, List<Map<String, Object>> keys) {
    Instant time = Instant.EPOCH;
    return new Gap(id, List.of("rule"), time, time, "loss", null, keys, null, List.of());
  }

  static View view(
      long cluster,
      long rosterTime,
      StoredRules rules,
      List<StoredRules> earlier,
      List<NodeState> roster,
      List<Long> checkedThrough) {
    return new View(
        cluster,
        rosterTime,
        rules,
        earlier,
        List.of(),
        roster,
        Map.of(),
        checkedThrough,
        OpenSince.UNKNOWN,
        Reviews.NONE,
        Overdue.NONE,
        Map.of(),
        Map.of(),
        false,
        Set.of(),
        0,
        0,
        0,
        0,
        Set.of(),
        Map.of(),
        List.of(),
        List.of(),
        View.Storage.ROOMY,
        new View.Health(null, List.of(), null, null));
  }

  private static Event event(int at, Instant triggered) {
    Instant time = triggered.plusSeconds(at);
    return new Event(
        "" + at, Event.Kind.SEND, "node", null, null, null, null, false, "Tick", Map.of(), time);
  }
}
