package io.causeline.ledger.store;

import io.causeline.ledger.AuditEntry;
import io.causeline.ledger.Author;
import io.causeline.ledger.Codec;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.Layout;
import io.causeline.report.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The record of changes. Nothing is ever taken out of it, so no flood can hide an entry. */
final class Audit {
  private Audit() {}

  static void add(Author author, Deed deed, Head head, Database.Writing writing) {
    long number = ++head.auditEntries;
    writing.put(
        Layout.AUDIT + Layout.sortable(number),
        new AuditEntry(
            number,
            Times.instant(head.time),
            author.name(),
            author.via(),
            author.certificate(),
            deed.action(),
            deed.set(),
            deed.detail(),
            author.note(),
            deed.reads()));
    if (deed.set() != null) {
      writing.mark(Layout.auditOf(deed.set()) + Layout.sortable(number));
    }
  }

  /** Several monitors may each have been asked to found the cluster, or to recover it. */
  static void addOnce(Command.Noted noted, Head head, Database.Writing writing) {
    String key =
        Layout.auditedOnce(
            List.of(noted.action(), noted.author().name(), "" + head.applied.generation()));
    if (!writing.has(key)) {
      writing.mark(key);
      add(noted.author(), new Deed(noted.action(), null, noted.detail()), head, writing);
    }
  }

  static boolean hasSince(String action, long time, Database.Reading stored) {
    boolean[] found = {false};
    stored.descend(
        Layout.AUDIT,
        Layout.sortable(Long.MAX_VALUE),
        (number, json) -> {
          AuditEntry entry = Codec.read(json, AuditEntry.class);
          boolean isSince = Times.micros(entry.at()) >= time;
          found[0] = isSince && entry.action().equals(action);
          return isSince && !found[0];
        });
    return found[0];
  }

  /** The latest entries before a number, latest first; with a set, only its own. */
  static List<AuditEntry> read(
      Database.Reading stored, @Nullable String set, long before, int limit) {
    List<AuditEntry> entries = new ArrayList<>();
    stored.descend(
        set == null ? Layout.AUDIT : Layout.auditOf(set),
        Layout.sortable(before - 1),
        (number, value) -> {
          entries.add(Objects.requireNonNull(stored.get(Layout.AUDIT + number, AuditEntry.class)));
          return entries.size() < limit;
        });
    return entries;
  }
}
