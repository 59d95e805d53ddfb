package io.causeline.ledger;

import io.causeline.report.Event;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Link;
import io.causeline.report.Report;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reports and gaps that follow from a number. */
public final class Samples {
  public static final Instant START = Instant.parse("2027-01-04T10:00:00Z");

  private Samples() {}

  public static String id(int number) {
    return UUID.nameUUIDFromBytes(Codec.write(number)).toString().replace("-", "");
  }

  public static Report report(int number) {
    return report(number, 12);
  }

  /** Rule "even" or "odd", key {@code number}, settled {@code number} ms after the start. */
  public static Report report(int number, int length) {
    Instant time = START.plusMillis(number);
    List<String> actors =
        List.of("Dock/D-" + number % 10, "Shipment/" + number, "Truck/T-" + number % 1000);
    List<Event> events = new ArrayList<>();
    List<Link> links = new ArrayList<>();
    for (int i = 0; i < length; i++) {
      boolean send = i % 2 == 0;
      String actor = actors.get((i + 1) / 2 % 3);
      events.add(
          new Event(
              number + "-" + i,
              send ? Event.Kind.SEND : Event.Kind.RECEIVE,
              "dispatch-" + (number + i) % 400,
              actor,
              "com.kestrel." + actor.split("/")[0],
              null,
              (long) (i + 1) / 2,
              false,
              "Message" + i / 2,
              Map.of("shipment", (long) number),
              time.minusNanos(1000L * (length - i))));
      if (i > 0) {
        Link.Kind kind = send ? Link.Kind.SAME_ACTOR : Link.Kind.MESSAGE;
        links.add(new Link(number + "-" + i, number + "-" + (i - 1), kind));
      }
    }
    return new Report(
        id(number),
        number % 2 == 0 ? "even" : "odd",
        1,
        "must be preceded by Payment(s) sends CaptureAck(shipment: s)",
        "shipment " + number + " was released with no CaptureAck before it",
        Map.of("s", (long) number),
        number + "-0",
        List.of(),
        "CaptureAck",
        true,
        null,
        time,
        null,
        events,
        links);
  }

  public static Gap gap(String id, @Nullable Instant to, Report... suspects) {
    return new Gap(id, List.of("even"), START, to, "silence", null, null, null, List.of(suspects));
  }

  /** An open gap for the keys numbered {@code from} up to but not including {@code to}. */
  public static Gap keyedGap(String id, long from, long to) {
    return gap(id, null)
        .withKeys(
            LongStream.range(from, to).mapToObj(s -> Map.<String, Object>of("s", s)).toList());
  }

  /** The reports numbered {@code from} up to but not including {@code to}. */
  public static Findings reports(int from, int to) {
    return findings(IntStream.range(from, to).mapToObj(Samples::report).toList(), List.of());
  }

  public static Findings findings(List<Report> reports, List<Gap> gaps) {
    return new Findings(reports, gaps, List.of(), Map.of(), Map.of());
  }

  public static boolean covers(Gap gap, Report report) {
    Instant trigger = report.events().get(0).time();
    return gap.rules().contains(report.rule())
        && !gap.from().isAfter(trigger)
        && (gap.to() == null || !gap.to().isBefore(trigger));
  }
}
