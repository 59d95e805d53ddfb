package io.causeline.monitor.check;

import io.causeline.report.Event;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Findings for tests. */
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

  private static Event event(int at, Instant triggered) {
    Instant time = triggered.plusSeconds(at);
    return new Event(
        "" + at, Event.Kind.SEND, "node", null, null, null, null, false, "Tick", Map.of(), time);
  }
}
