package io.causeline.truth;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** When a machine was lost and when its witness said so, in microseconds on the log's clock. */
public record WitnessedLoss(String node, long lostAt, long witnessedAt) {
  private static final String FILE = "lost-machines.tsv";

  public void addTo(Path folder) {
    try {
      Files.writeString(
          folder.resolve(FILE), node + "\t" + lostAt + "\t" + witnessedAt + "\n", CREATE, APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static List<WitnessedLoss> readAll(Path folder) throws IOException {
    if (!Files.exists(folder.resolve(FILE))) {
      return List.of();
    }
    return Files.readAllLines(folder.resolve(FILE)).stream()
        .map(line -> line.split("\t", 3))
        .map(it -> new WitnessedLoss(it[0], Long.parseLong(it[1]), Long.parseLong(it[2])))
        .toList();
  }
}
