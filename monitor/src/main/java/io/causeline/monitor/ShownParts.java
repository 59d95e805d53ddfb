package io.causeline.monitor;

import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.report.Gap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps on record what this monitor has shown of the overdue gap. The ledger derives the same by
 * itself, unless the majority is lost before its next entry: it then sees only an outage.
 */
final class ShownParts {
  /** The ids of those that are on their way to the ledger. */
  private final Set<String> sent = new HashSet<>();

  /** Any thread may call it. */
  synchronized void keep(ShownOverdue shown, View view, Ledger ledger) {
    if (!shown.isOnlyShown()) {
      return;
    }
    List<Gap> news = shown.unstored().stream().filter(part -> sent.add(part.id())).toList();
    if (!news.isEmpty()) {
      var unused = ledger.keepShown(news, view).whenComplete((done, failure) -> forget(news));
    }
  }

  private synchronized void forget(List<Gap> parts) {
    parts.forEach(part -> sent.remove(part.id()));
  }
}
