package io.causeline.api;

import io.causeline.ledger.Codec;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredFindings.BriefGap;
import io.causeline.ledger.StoredFindings.Change;
import io.causeline.ledger.StoredFindings.Written;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/**
 * Finds the fresh gaps that a reader who is far behind has not come to, so that it can be given
 * them out of turn. Any thread may call it. See journal/decisions/gaps-pass-the-queue.md.
 */
public final class GapsAhead {
  /** A reader with fewer items before it comes to them within a page or two. */
  static final int FAR_BEHIND = 200;

  /** A reader who asks less often than this could not be told in time anyway. */
  private static final long FRESH_NANOS = Duration.ofSeconds(15).toNanos();

  private static final long MARK_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int LOOKED_AT_MOST = 2_000;

  /** For those with keys or suspects, which can be large. */
  private static final int LISTED_CHARS_MOST = 512 << 10;

  /** Where the feed ended just before a time. */
  private record Mark(long nanos, long end) {}

  private final Ledger ledger;
  private final Deque<Mark> marks = new ArrayDeque<>();
  private long end;

  public GapsAhead(Ledger ledger) {
    this.ledger = ledger;
    end = ledger.view().sequence();
    var unused = ledger.onChange(view -> note(view.sequence()));
  }

  private synchronized void note(long latest) {
    long now = System.nanoTime();
    if (latest < end) {
      marks.clear();
    } else if (marks.isEmpty() || now - marks.getLast().nanos >= MARK_NANOS) {
      marks.removeIf(mark -> now - mark.nanos > FRESH_NANOS);
      marks.add(new Mark(now, end));
    }
    end = latest;
  }

  private synchronized long freshAfter() {
    long now = System.nanoTime();
    return marks.stream()
        .filter(mark -> now - mark.nanos <= FRESH_NANOS)
        .mapToLong(Mark::end)
        .findFirst()
        .orElse(end);
  }

  /**
   * Those beyond a position, the newest first, and without their suspects' chains.
   *
   * @param given the positions of those that the reader has had, which it keeps up to date
   */
  List<Change<Written>> beyond(long position, Set<Long> given, StoredFindings archive) {
    long from = Math.max(position, freshAfter());
    given.removeIf(old -> old <= from);
    if (ledger.view().sequence() - position <= FAR_BEHIND) {
      return List.of();
    }
    List<Change<Written>> gaps = new ArrayList<>();
    long room = LISTED_CHARS_MOST;
    for (Change<BriefGap> change : newestFirst(from, archive)) {
      Gap brief = change.value().gap();
      boolean lists = brief.keys() != null || change.value().suspects() > 0;
      if ((!lists || room > 0)
          && gaps.size() < Requests.PAGE_MOST
          && given.add(change.sequence())) {
        Gap gap =
            lists ? archive.gap(brief.id()).map(GapsAhead::withoutChains).orElse(null) : brief;
        if (gap != null) {
          String json = Codec.text(gap);
          gaps.add(new Change<>(change.sequence(), new Written(Written.Kind.GAP, json)));
          room -= lists ? json.length() : 0;
        }
      }
    }
    return gaps;
  }

  private static Deque<Change<BriefGap>> newestFirst(long from, StoredFindings archive) {
    Deque<Change<BriefGap>> all = new ArrayDeque<>();
    List<Change<BriefGap>> page;
    do {
      long after = all.isEmpty() ? from : all.getFirst().sequence();
      page = archive.briefGapsAfter(after, Requests.PAGE_MOST);
      page.forEach(all::addFirst);
    } while (!page.isEmpty() && all.size() < LOOKED_AT_MOST);
    return all;
  }

  private static Gap withoutChains(Gap gap) {
    return gap.withSuspects(gap.suspects().stream().map(Report::withoutChain).toList());
  }
}
