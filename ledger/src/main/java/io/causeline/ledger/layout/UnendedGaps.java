package io.causeline.ledger.layout;

import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Layout.StoredGap;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import java.util.ArrayList;
import java.util.List;

/** An index of the gaps that are open, or that end in the future. */
public final class UnendedGaps {
  private UnendedGaps() {}

  /** Keeps the index true of a gap, and says whether that is in it. */
  public static boolean note(Gap gap, long now, Database.Writing writing) {
    boolean unended = gap.to() == null || Times.micros(gap.to()) >= now;
    if (unended) {
      writing.mark(Layout.UNENDED + gap.id());
    } else {
      forget(gap.id(), writing);
    }
    return unended;
  }

  public static void forget(String id, Database.Writing writing) {
    if (writing.has(Layout.UNENDED + id)) {
      writing.delete(Layout.UNENDED + id);
    }
  }

  /** The first call goes through all gaps, since formats before 7 kept no index. */
  public static List<StoredGap> all(long now, Database.Writing writing) {
    String candidates = writing.has(Layout.UNENDED_IS_WHOLE) ? Layout.UNENDED : Layout.gap("");
    List<StoredGap> found = new ArrayList<>();
    for (String id : writing.keysUnder(candidates)) {
      StoredGap stored = writing.get(Layout.gap(id), StoredGap.class);
      if (stored != null && note(stored.gap(), now, writing)) {
        found.add(stored);
      }
    }
    writing.mark(Layout.UNENDED_IS_WHOLE);
    return found;
  }
}
