package io.causeline.engine.map;

import io.causeline.engine.past.Keepers;
import io.causeline.engine.past.PastRecords;
import io.causeline.engine.past.RecentRecords;
import io.causeline.engine.past.Spot;
import io.causeline.engine.past.Window;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.slice.link.Records;
import io.causeline.report.Times;
import io.causeline.report.study.Mapped;
import io.causeline.rules.classes.Spelling;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import io.causeline.wire.Transport;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes one {@link Mapped}. One thread uses it, and waits. */
public final class Mapping {
  /** A busy window is read in so many stretches, evenly apart. */
  private static final int PARTS = 4;

  private static final long RECORDS_A_PART = 5_000_000;
  private static final int EDGES_MOST = 2_000;
  private static final int CAUSES_MOST = 500;
  private static final String OUTSIDE = "(outside)";
  private static final String UNKNOWN = "(unknown)";
  private static final long NO_START = 0;

  private record Way(String from, String message, String to) {}

  private static final class Tally {
    final TimeSample hop = new TimeSample();
    final TimeSample sinceStart = new TimeSample();
    long inPart;
    double count;
  }

  private final @Nullable String start;
  private final PastRecords source;
  private final RecentRecords recent;
  private final Map<Way, Tally> tallies = new HashMap<>();
  private final Tally starts = new Tally();
  private final Set<String> messages = new TreeSet<>();
  private boolean isCutShort;
  private boolean lacksCauses;

  /** For the record at hand. */
  private final Long2LongMap startsOfCauses = new Long2LongOpenHashMap();

  /** With a {@code start}, it maps only that message and what it causes. */
  public Mapping(@Nullable String start, Keepers keepers, Executor fetching, long heapBytes) {
    this.start = start;
    source = new PastRecords(keepers, heapBytes);
    recent = new RecentRecords(source, keepers, fetching, heapBytes / 2);
  }

  public Mapped run(Window asked) {
    Window window = asked.notBefore(source.earliest(source.keptFrom()));
    long first = Slices.of(window.from());
    long slices = Slices.of(window.to()) + 1 - first;
    long read = 0;
    for (int part = 0; part < PARTS; part++) {
      long from = Slices.firstMicro(first + slices * part / PARTS);
      long end = Slices.firstMicro(first + slices * (part + 1) / PARTS);
      if (from < end) {
        long length =
            recent.read(new Window(from, end - 1), RECORDS_A_PART, this::count) + 1 - from;
        read += length;
        Stream.concat(tallies.values().stream(), Stream.of(starts))
            .forEach(tally -> scale(tally, (double) (end - from) / (double) length));
      }
    }
    return new Mapped(
        Times.instant(window.from()),
        Times.instant(window.to()),
        (double) read / (double) (slices * Slices.MICROS),
        start == null ? null : Math.round(starts.count),
        edges(),
        notes());
  }

  private static void scale(Tally tally, double factor) {
    tally.count += (double) tally.inPart * factor;
    tally.inPart = 0;
  }

  private void count(Records slice) {
    for (int position = 0; position < slice.table.size(); position++) {
      if (slice.has(position)) {
        var spot = new Spot(slice, position);
        String message = spot.received();
        if (message != null) {
          countReceive(spot, message);
        } else if (spot.type().mark() == Mark.WRITE) {
          Transport transport = transportOf(spot);
          count(spot, new Way(senderOf(spot), nameOf(transport), placeOf(transport)), null);
        }
      }
    }
  }

  private void countReceive(Spot spot, String message) {
    if (start != null && messages.size() < EDGES_MOST) {
      messages.add(message);
    }
    Spot send = recent.find(spot.cause(), spot);
    String from = spot.cause() == Stamp.NONE ? OUTSIDE : send == null ? UNKNOWN : senderOf(send);
    count(spot, new Way(from, message, spot.isOfActor() ? spot.type().role.kind() : OUTSIDE), send);
  }

  private void count(Spot spot, Way way, @Nullable Spot send) {
    startsOfCauses.clear();
    long startedAt = start == null ? NO_START : startOf(spot);
    if (start != null && startedAt == NO_START) {
      return;
    } else if (tallies.size() == EDGES_MOST && !tallies.containsKey(way)) {
      isCutShort = true;
      return;
    }
    Tally tally = tallies.computeIfAbsent(way, unused -> new Tally());
    tally.inPart++;
    if (send != null) {
      tally.hop.add(spot.clock() - send.clock());
    }
    if (start != null) {
      tally.sinceStart.add(spot.clock() - startedAt);
      starts.inPart += startedAt == spot.clock() && start.equals(spot.received()) ? 1 : 0;
    }
  }

  /** A thread or a stream acts for the actor or the crossing that has caused it to. */
  private String senderOf(Spot send) {
    Spot at = send;
    for (int left = CAUSES_MOST; left > 0; left--) {
      if (at.isOfActor()) {
        return at.type().role.kind();
      } else if (CrossingRecord.isRead(at.type()) && !isAnswerToThread(at)) {
        return placeOf(transportOf(at));
      } else if (at.type().hidesCauses()) {
        return "(stream)";
      }
      long earlier = isAnswerToThread(at) ? at.previous() : causeOf(at);
      Spot cause = recent.find(earlier, at);
      if (cause == null) {
        return earlier != Stamp.NONE
            ? UNKNOWN
            : at.type().role.isFrameworks() ? "(framework)" : OUTSIDE;
      }
      at = cause;
    }
    return UNKNOWN;
  }

  /** A thread that has read an answer goes on for whoever it acted for before. */
  private static boolean isAnswerToThread(Spot spot) {
    RecordType type = spot.type();
    return type.kind == RecordKind.JOIN
        && type.role.nature() == Role.Nature.THREAD
        && !type.role.isFrameworks()
        && (!CrossingRecord.isRead(type) || transportOf(spot).isResponse());
  }

  /**
   * The clock of the earliest receive of the start among a record's causes. Where two lines of
   * causes join, it is of the younger flow, which has only used what the older one left.
   */
  private long startOf(@Nullable Spot spot) {
    if (spot == null || spot.type().hidesCauses()) {
      return NO_START;
    } else if (startsOfCauses.containsKey(spot.id())) {
      return startsOfCauses.get(spot.id());
    } else if (startsOfCauses.size() >= CAUSES_MOST) {
      lacksCauses = true;
      return NO_START;
    }
    startsOfCauses.put(spot.id(), NO_START);
    long found = startOf(recent.find(causeOf(spot), spot));
    if (spot.type().kind == RecordKind.JOIN) {
      found = Math.max(found, startOf(recent.find(spot.previous(), spot)));
    }
    found = found == NO_START && Objects.equals(start, spot.received()) ? spot.clock() : found;
    startsOfCauses.put(spot.id(), found);
    return found;
  }

  private static long causeOf(Spot spot) {
    return spot.type().kind == RecordKind.WAIT ? spot.previous() : spot.cause();
  }

  private static Transport transportOf(Spot crossing) {
    return new CrossingRecord(crossing.records().vertex(crossing.position(), new ByteWriter()))
        .transport;
  }

  private static String nameOf(Transport transport) {
    return transport.isRequest() ? "(request)" : transport.isResponse() ? "(response)" : "(record)";
  }

  private static String placeOf(Transport transport) {
    return switch (transport) {
      case JOURNAL -> "(journal)";
      case KAFKA -> "(Kafka)";
      case HTTP_REQUEST, HTTP_RESPONSE -> "(HTTP)";
      case GRPC_REQUEST, GRPC_RESPONSE -> "(gRPC)";
    };
  }

  private List<Mapped.Edge> edges() {
    Comparator<Mapped.Edge> order =
        start == null
            ? Comparator.comparingLong(edge -> -edge.count())
            : Comparator.comparing(edge -> Objects.requireNonNull(edge.afterMicros()));
    return tallies.entrySet().stream()
        .map(
            it ->
                new Mapped.Edge(
                    it.getKey().from,
                    it.getKey().message,
                    it.getKey().to,
                    Math.round(it.getValue().count),
                    it.getValue().hop.quantile(0.5),
                    it.getValue().hop.quantile(0.99),
                    it.getValue().sinceStart.quantile(0.5)))
        .sorted(
            order
                .thenComparing(Mapped.Edge::from)
                .thenComparing(Mapped.Edge::message)
                .thenComparing(Mapped.Edge::to))
        .toList();
  }

  private List<String> notes() {
    List<String> notes = new ArrayList<>();
    if (start != null && tallies.isEmpty()) {
      notes.add("No " + start + " was received in what was read" + Spelling.hint(start, messages));
    }
    if (recent.lacksSome()) {
      notes.add("Some records of this time are missing, so counts may be too low.");
    }
    if (lacksCauses) {
      notes.add(
          "Only " + CAUSES_MOST + " causes of a message were followed, so some may be left out.");
    }
    if (isCutShort) {
      notes.add("Only the first " + EDGES_MOST + " ways are shown.");
    }
    return notes;
  }
}
