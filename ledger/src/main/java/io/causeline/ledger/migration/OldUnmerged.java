package io.causeline.ledger.migration;

import io.causeline.ledger.AuditEntry;
import io.causeline.ledger.Codec;
import io.causeline.ledger.SetVersion;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One line of the file in which release 0.8.0 kept what a recovery had given up: a set of rules
 * with its versions, of which the last has its text; or a report; or a gap.
 */
public record OldUnmerged(
    @Nullable String set,
    @Nullable List<SetVersion> versions,
    @Nullable Report report,
    @Nullable Gap gap) {

  public static void read(Path file, Consumer<OldUnmerged> consumer) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      lines.forEach(
          it ->
              consumer.accept(Codec.read(it.getBytes(StandardCharsets.UTF_8), OldUnmerged.class)));
    }
  }

  public SetVersion latest() {
    List<SetVersion> all = Objects.requireNonNull(versions);
    return all.get(all.size() - 1);
  }

  /** The latest version, as the record of changes would have it. */
  public AuditEntry asEntry() {
    SetVersion it = latest();
    return new AuditEntry(
        0,
        it.appliedAt(),
        Objects.requireNonNullElse(it.by(), "(unknown)"),
        it.via(),
        null,
        it.rules().isEmpty() ? "rules clear" : "rules apply",
        set,
        "version " + it.version(),
        it.note(),
        Objects.requireNonNullElse(it.reads(), List.of()));
  }
}
