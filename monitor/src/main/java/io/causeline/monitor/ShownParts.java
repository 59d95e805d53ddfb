package io.causeline.monitor;

import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.report.Gap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps on record what this monitor has shown of the overdue gap. The ledger derives the same by
 * itself, unless the majority is lost before its next entry, or that entry has been on its way for
 * seconds.
 */
final class ShownParts {
  /** The ids of those that are on their way to the ledger. */
  private final Set<String> sent = new HashSet<>();

  /** What has told the latest {@code checkedThrough}, and the view that it followed from. */
  private @Nullable ShownOverdue furthest;

  private long lineage;
  private long sequence;

  /**
   * What to show. A monitor that falls out of touch can derive no more, but takes nothing back: it
   * shows the same until the ledger has come as far. Any thread may call it.
   */
  synchronized ShownOverdue orEarlier(ShownOverdue derived, View view) {
    if (furthest == null
        || view.lineageId() != lineage
        || derived.checkedThrough() >= furthest.checkedThrough()) {
      furthest = derived;
      lineage = view.lineageId();
      sequence = view.sequence();
    }
    // A reader whose view is older may lack reports that this time rests on.
    return view.sequence() >= sequence ? furthest : derived;
  }

  /** Any thread may call it. */
  synchronized void keep(ShownOverdue shown, View view, Ledger ledger) {
    List<Gap> news = shown.newParts().stream().filter(part -> sent.add(part.id())).toList();
    if (!news.isEmpty()) {
      var unused = ledger.keepShown(news, view).whenComplete((done, failure) -> forget(news));
    }
  }

  private synchronized void forget(List<Gap> parts) {
    parts.forEach(part -> sent.remove(part.id()));
  }
}
