package io.causeline.ledger.store;

import io.causeline.ledger.SetVersion;
import io.causeline.ledger.StoredFindings;
import io.causeline.report.Report;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A file of what a copy of the ledger had confirmed, and a recovery went without. It stays in the
 * ledger's folder until the monitor has handed it in. Each line is the JSON of an {@link Item}.
 */
public final class Unmerged {
  private static final String NAME = "unmerged-";

  /** Either a set of rules with its versions, of which the last has its text, or a report. */
  public record Item(
      @Nullable String set, @Nullable List<SetVersion> versions, @Nullable Report report) {}

  private Unmerged() {}

  /** Writes all of the store's sets, and then its reports that changed after this sequence. */
  public static void write(Store store, long sequence, DataFolder folder) throws IOException {
    Path draft = folder.scratch();
    try {
      try (Writer out = Files.newBufferedWriter(draft)) {
        store.query(Unmerged::sets).forEach(item -> write(item, out));
        store.reportsAfter(sequence, report -> write(new Item(null, null, report), out));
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
              return new Item(set, stored.versionsOf(set, all.get(all.size() - 1).version()), null);
            })
        .toList();
  }

  private static void write(Item item, Writer out) {
    try {
      out.append(Codec.text(item)).append('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
