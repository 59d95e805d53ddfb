package io.causeline.ledger.store;

import io.causeline.ledger.Author;
import io.causeline.ledger.SetVersion;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Layout;
import io.causeline.report.Times;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest texts of each set, in the database. They outlast the set's removal. */
public final class SetHistory {
  public static final int KEPT = 50;

  private SetHistory() {}

  /** Oldest first. Only the version {@code textOf} has its text. */
  static List<SetVersion> read(Database.Source stored, String set, int textOf) {
    return list(stored, set).stream()
        .map(it -> it.withText(it.version() == textOf ? text(stored, set, it) : null))
        .toList();
  }

  static List<SetVersion> readWithTexts(Database.Source stored, String set) {
    return list(stored, set).stream().map(it -> it.withText(text(stored, set, it))).toList();
  }

  static int nextVersion(Database.Source stored, String set) {
    return list(stored, set).stream().mapToInt(SetVersion::version).max().orElse(0) + 1;
  }

  /** Call it before the {@link RuleBook} with this version is stored. */
  static void add(Database.Writing writing, String set, SetVersion version) {
    List<SetVersion> all = new ArrayList<>(list(writing, set));
    all.add(version);
    while (all.size() > KEPT) {
      writing.delete(Layout.setText(set, all.remove(0).version()));
    }
    for (SetVersion each : all) {
      if (each.text() != null) {
        writing.put(Layout.setText(set, each.version()), each.text());
      }
    }
    writing.put(Layout.setVersions(set), all.stream().map(it -> it.withText(null)).toList());
  }

  /** Says who has made the latest version. */
  static void sign(Database.Writing writing, String set, List<String> reads, Author author) {
    List<SetVersion> all = new ArrayList<>(list(writing, set));
    all.add(all.remove(all.size() - 1).madeBy(author, reads));
    writing.put(Layout.setVersions(set), all);
  }

  /** A file that an earlier format stored has no list yet, and comes with its text. */
  private static List<SetVersion> list(Database.Source stored, String set) {
    SetVersion[] versions = stored.get(Layout.setVersions(set), SetVersion[].class);
    if (versions != null) {
      return List.of(versions);
    }
    RuleBook book = stored.get(Layout.RULES, RuleBook.class);
    StoredRules installed = book == null ? StoredRules.NONE : book.current();
    return installed.set(set).stream()
        .map(
            it ->
                new SetVersion(
                    it.version(), Times.instant(it.appliedAt()), installed.rulesOf(set), it.text()))
        .toList();
  }

  private static @Nullable String text(Database.Source stored, String set, SetVersion version) {
    return version.text() != null
        ? version.text()
        : stored.get(Layout.setText(set, version.version()), String.class);
  }
}
