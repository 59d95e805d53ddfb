package io.causeline.verifier;

import com.fasterxml.jackson.databind.MappingIterator;
import io.causeline.report.Gap;
import io.causeline.report.Json;
import io.causeline.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One line of a watcher's file: what a client of the monitors saw. A line with nothing but a time
 * says that the watcher was still watching.
 *
 * @param at microseconds on the log's clock
 * @param clusterAhead a measurement of cluster time minus the log's time, in microseconds
 */
public record Sighting(
    long at, @Nullable Report report, @Nullable Gap gap, @Nullable Long clusterAhead) {
  static final String PREFIX = "seen-";
  static final String SUFFIX = ".v1.jsonl";

  public static Sighting of(long at, Report report) {
    return new Sighting(at, report, null, null);
  }

  public static Sighting of(long at, Gap gap) {
    return new Sighting(at, null, gap, null);
  }

  /** The median of the measurements. Without any, the two clocks are taken to agree. */
  public static long medianClusterAhead(List<Sighting> sightings) {
    List<Long> measured =
        sightings.stream().map(Sighting::clusterAhead).filter(Objects::nonNull).sorted().toList();
    return measured.isEmpty() ? 0 : measured.get(measured.size() / 2);
  }

  /** Reads the files of all watchers. A last line that a kill cut short is left out. */
  public static List<Sighting> readAll(Path folder, Compactor compactor) throws IOException {
    List<Sighting> sightings = new ArrayList<>();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.filter(each -> each.toString().endsWith(SUFFIX)).toList()) {
        try (MappingIterator<Sighting> lines =
            Json.MAPPER.readerFor(Sighting.class).readValues(file.toFile())) {
          while (lines.hasNextValue()) {
            sightings.add(lines.nextValue().compacted(compactor));
          }
        } catch (IOException unreadable) {
          if (endsWithWholeLine(file)) {
            throw unreadable;
          }
        }
      }
    }
    return sightings;
  }

  private Sighting compacted(Compactor compactor) {
    return new Sighting(
        at,
        report == null ? null : compactor.compact(report),
        gap == null ? null : compactor.compact(gap),
        clusterAhead);
  }

  private static boolean endsWithWholeLine(Path file) throws IOException {
    try (var in = Files.newInputStream(file)) {
      in.skipNBytes(Files.size(file) - 1);
      return in.read() == '\n';
    }
  }
}
