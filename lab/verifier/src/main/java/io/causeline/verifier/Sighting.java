package io.causeline.verifier;

import io.causeline.report.Gap;
import io.causeline.report.Json;
import io.causeline.report.Report;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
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
  /** A file is parsed in parts of this size, on all cores. */
  static final int PART_BYTES = 1 << 20;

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
        long size = Files.size(file);
        Cores.map((int) (size / PART_BYTES) + 1, part -> read(file, part, size, compactor))
            .forEach(sightings::addAll);
      }
    } catch (UncheckedIOException unreadable) {
      throw unreadable.getCause();
    }
    return sightings;
  }

  /** The whole lines that end in one part of a file's first {@code size} bytes. */
  private static List<Sighting> read(Path file, long part, long size, Compactor compactor) {
    try (var in = new RandomAccessFile(file.toFile(), "r")) {
      long from = lineStart(in, part * PART_BYTES);
      byte[] json = new byte[(int) (lineStart(in, Math.min(size, (part + 1) * PART_BYTES)) - from)];
      in.seek(from);
      in.readFully(json);
      List<Sighting> read =
          Json.MAPPER.readerFor(Sighting.class).<Sighting>readValues(json).readAll();
      return read.stream().map(it -> it.compacted(compactor)).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Sighting compacted(Compactor compactor) {
    return new Sighting(
        at,
        report == null ? null : compactor.compact(report),
        gap == null ? null : compactor.compact(gap),
        clusterAhead);
  }

  /** Where the line begins that has the byte at this place. */
  private static long lineStart(RandomAccessFile in, long place) throws IOException {
    byte[] block = new byte[4096];
    for (long end = place; end > 0; end -= block.length) {
      int length = (int) Math.min(block.length, end);
      in.seek(end - length);
      in.readFully(block, 0, length);
      for (int at = length; at > 0; at--) {
        if (block[at - 1] == '\n') {
          return end - length + at;
        }
      }
    }
    return 0;
  }
}
