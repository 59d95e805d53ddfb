package io.causeline.ledger.store;

import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.layout.PackedReport;
import io.causeline.ledger.migration.OldEntries;
import java.util.List;

/**
 * Lists a report, or a suspect, under values that its own bindings lack. Two messages that race for
 * several elements are one violation, which each element's key states with its own values.
 *
 * <p>The added rows of the index form a chain, each naming the one before it, so that neither
 * adding nor deleting needs a scan.
 */
final class FurtherKeys {
  private final String space;
  private final Head head;
  private final Database.Writing writing;

  /** {@code space} is as for {@code SearchIndexes}. */
  FurtherKeys(String space, Head head, Database.Writing writing) {
    this.space = space;
    this.head = head;
    this.writing = writing;
  }

  void add(PackedReport stored, PackedReport stated) {
    if (!OldEntries.listsFurtherKeys(head.entryFormat)) {
      return;
    }
    String latest = space + Layout.furtherKeysOf(stored.id());
    for (String value : stated.keys()) {
      String row = space + Layout.byKey(value) + Layout.placeOf(stored);
      if (!stored.keys().contains(value) && !writing.has(row)) {
        writing.put(latest + row, writing.texts(latest));
        writing.put(latest, List.of(row));
        writing.mark(row);
      }
    }
  }

  void delete(String id) {
    String latest = space + Layout.furtherKeysOf(id);
    for (String link = latest; writing.has(link); ) {
      List<String> before = writing.texts(link);
      writing.delete(link);
      for (String row : before) {
        writing.delete(row);
        link = latest + row;
      }
    }
  }
}
