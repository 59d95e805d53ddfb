package io.causeline.verifier;

import io.causeline.report.Gap;
import io.causeline.report.Json;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.truth.TruthClock;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;

/** Writes what one watcher sees into a ground-truth folder, timed by the log's clock. */
public final class SightingLog implements AutoCloseable {
  private static final int CLOCK_PROBES = 8;

  private final TruthClock clock;
  private final OutputStream out;
  private final Map<String, List<Sighting>> notices = new HashMap<>();

  public SightingLog(Path folder) throws IOException {
    clock = TruthClock.of(Files.createDirectories(folder));
    out =
        Files.newOutputStream(
            folder.resolve(Sighting.PREFIX + UUID.randomUUID() + Sighting.SUFFIX));
  }

  public void saw(Report report) {
    write(Sighting.of(clock.micros(), report));
  }

  /** Takes a report as JSON, on one line. */
  public void sawReport(String json) {
    write("{\"at\":" + clock.micros() + ",\"report\":" + json + "}");
  }

  public synchronized void saw(Gap gap) {
    for (Sighting early :
        Objects.requireNonNullElse(notices.remove(gap.id()), List.<Sighting>of())) {
      Gap notice = Objects.requireNonNull(early.gap()).withKeys(gap.keys());
      // One that stood for several gaps has another reason.
      if (notice.reason().equals(gap.reason()) && hasAllOf(gap, notice)) {
        write(Sighting.of(early.at(), notice));
      }
    }
    write(Sighting.of(clock.micros(), gap.withSuspects(List.of())));
  }

  private static boolean hasAllOf(Gap gap, Gap notice) {
    Gap both = gap.widenedBy(notice);
    return both.rules().equals(gap.rules())
        && both.from().equals(gap.from())
        && (gap.to() == null || gap.to().equals(both.to()))
        && Objects.equals(both.nodes(), gap.nodes())
        && Objects.equals(both.keyRanges(), gap.keyRanges());
  }

  /** A notice covers more than its gap. So it counts once that has come, and only for its keys. */
  public synchronized void sawNotice(Gap notice) {
    notices
        .computeIfAbsent(notice.id(), first -> new ArrayList<>())
        .add(Sighting.of(clock.micros(), notice));
  }

  /** Notes how far cluster time is from the log's, by the quickest of a few readings. */
  public void compareClocks(Supplier<Instant> clusterTime) {
    long quickest = Long.MAX_VALUE;
    long ahead = 0;
    for (int i = 0; i < CLOCK_PROBES; i++) {
      long asked = clock.micros();
      long cluster = Times.micros(clusterTime.get());
      long took = clock.micros() - asked;
      if (took < quickest) {
        quickest = took;
        ahead = cluster - (asked + took / 2);
      }
    }
    write(new Sighting(clock.micros(), null, null, ahead));
  }

  @Override
  public void close() throws IOException {
    write(new Sighting(clock.micros(), null, null, null));
    out.close();
  }

  private void write(Sighting sighting) {
    try {
      write(Json.MAPPER.writeValueAsString(sighting));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void write(String line) {
    try {
      out.write((line + "\n").getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
