package io.causeline.ledger.raft;

import io.causeline.ledger.Codec;
import io.causeline.ledger.SetVersion;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.store.Store;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import io.causeline.report.Times;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A file of what a copy of the ledger had confirmed, and a recovery went without. It stays in the
 * ledger's folder until the monitor has handed it in. Each line is the JSON of an {@link Item}.
 */
public final class Unmerged {
  private static final String NAME = "unmerged-";
  private static final int GAPS_AT_ONCE = 100;

  /** A set of rules with its versions, of which the last has its text; or a report; or a gap. */
  public record Item(
      @Nullable String set,
      @Nullable List<SetVersion> versions,
      @Nullable Report report,
      @Nullable Gap gap) {}

  private Unmerged() {}

  /**
   * Writes all of the store's sets, and then its reports and gaps that changed after this sequence.
   */
  public static void write(Store store, long sequence, DataFolder folder) throws IOException {
    Path draft = folder.scratch();
    try {
      try (Writer out = Files.newBufferedWriter(draft)) {
        store.query(Unmerged::sets).forEach(item -> write(item, out));
        store.reportsAfter(sequence, report -> write(new Item(null, null, report, null), out));
        writeGaps(store, sequence, out);
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
      folder.keep(draft, NAME + store.summary().applied().generation());
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  public static List<Path> in(Path ledgerFolder) throws IOException {
    return DataFolder.list(ledgerFolder).stream()
        .filter(file -> file.getFileName().toString().startsWith(NAME))
        .toList();
  }

  public static void read(Path file, Consumer<Item> consumer) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      lines.forEach(
          line -> consumer.accept(Codec.read(line.getBytes(StandardCharsets.UTF_8), Item.class)));
    }
  }

  private static List<Item> sets(StoredFindings stored) {
    return stored.setsWithHistory().stream()
        .map(
            set -> {
              List<SetVersion> all = stored.versionsOf(set, 0);
              return new Item(
                  set, stored.versionsOf(set, all.get(all.size() - 1).version()), null, null);
            })
        .toList();
  }

  /** Each gets a new id, since the cluster may have another of that id, and nobody can close it. */
  private static void writeGaps(Store store, long sequence, Writer out) {
    String prefix = "merged-" + store.summary().applied().generation() + "-";
    Instant end = Times.instant(store.summary().view().rosterTime());
    var page = store.query(it -> it.gapsAfter(sequence, GAPS_AT_ONCE));
    while (!page.isEmpty()) {
      for (StoredFindings.Change<Gap> change : page) {
        Gap old = change.value();
        Gap own =
            new Gap(
                    prefix + old.id(),
                    old.rules(),
                    old.from(),
                    Objects.requireNonNullElse(old.to(), end),
                    old.reason(),
                    old.nodes(),
                    old.keys(),
                    old.keyRanges(),
                    List.of())
                .causedBy(old.cause())
                .partOf(prefix + old.incidentOrId());
        write(new Item(null, null, null, old.beforeJoining() ? own.onlyBeforeJoining() : own), out);
      }
      long last = page.get(page.size() - 1).sequence();
      page = store.query(it -> it.gapsAfter(last, GAPS_AT_ONCE));
    }
  }

  private static void write(Item item, Writer out) {
    try {
      out.append(Codec.text(item)).append('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
