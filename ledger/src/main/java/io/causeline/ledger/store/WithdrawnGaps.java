package io.causeline.ledger.store;

import io.causeline.ledger.Codec;
import io.causeline.ledger.StoredFindings.Change;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Layout;
import io.causeline.report.Gap;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the end of each withdrawn gap in the feed, for readers who have seen it. It covers no time
 * there, and no list or total has it.
 */
final class WithdrawnGaps {
  /** A rule has one such gap for each name, and for each edit while the name is unknown. */
  private static final int KEPT = 10_000;

  private WithdrawnGaps() {}

  static void keep(Gap gap, long position, Database.Writing writing) {
    writing.put(Layout.WITHDRAWN_GAPS + Layout.sortable(position), gap.endingAt(gap.from()));
    List<String> all = writing.keysUnder(Layout.WITHDRAWN_GAPS).stream().sorted().toList();
    all.subList(0, Math.max(0, all.size() - KEPT))
        .forEach(oldest -> writing.delete(Layout.WITHDRAWN_GAPS + oldest));
  }

  /** A reader who begins at the start has seen none of them open. */
  static List<Change<Gap>> after(long sequence, int limit, Database.Reading reading) {
    List<Change<Gap>> found = new ArrayList<>();
    if (sequence > 0) {
      reading.ascend(
          Layout.WITHDRAWN_GAPS,
          Layout.sortable(sequence + 1),
          (place, json) ->
              found.add(new Change<>(Layout.number(place), Codec.read(json, Gap.class)))
                  && found.size() < limit);
    }
    return found;
  }
}
