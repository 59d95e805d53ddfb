package io.causeline.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredFindings.BriefGap;
import io.causeline.ledger.StoredFindings.Change;
import io.causeline.ledger.StoredFindings.Written;
import io.causeline.ledger.View;
import io.causeline.report.Gap;
import io.causeline.report.Json;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds the fresh gaps that a reader who is far behind has not come to, so that it can be given
 * notice of them. Any thread may call it. See journal/decisions/gaps-pass-the-queue.md.
 */
public final class GapsAhead {
  /** A reader with fewer positions and less text before it comes to them within a page or two. */
  private static final int FAR_POSITIONS = 200;

  private static final int FAR_CHARS = 256 << 10;

  /** A reader who asks less often than this could not be told in time anyway. */
  private static final long FRESH_NANOS = Duration.ofSeconds(15).toNanos();

  private static final long MARK_NANOS = Duration.ofSeconds(1).toNanos();

  /** One notice stands for all older ones, so that a flood of gaps is no queue either. */
  static final int NOTICES_MOST = 200;

  /** Where the feed ended just before a time. */
  private record Mark(long nanos, long end) {}

  private final Ledger ledger;
  private final Deque<Mark> marks = new ArrayDeque<>();
  private long end;
  private boolean hasLedger;

  public GapsAhead(Ledger ledger) {
    this.ledger = ledger;
    note(ledger.view());
    var unused = ledger.onChange(this::note);
  }

  private synchronized void note(View view) {
    long now = System.nanoTime();
    long latest = view.sequence();
    // What a monitor finds in the ledger as it starts is not fresh.
    if (latest < end || !hasLedger) {
      marks.clear();
    } else if (marks.isEmpty() || now - marks.getLast().nanos >= MARK_NANOS) {
      marks.removeIf(mark -> now - mark.nanos > FRESH_NANOS);
      marks.add(new Mark(now, end));
    }
    end = latest;
    hasLedger = view.clusterId() != 0;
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
   * Those beyond a position, the newest first. If they are many, the last stands for all older
   * ones. It reads no key and no suspect.
   */
  Deque<Change<BriefGap>> beyond(long position, StoredFindings archive) {
    Deque<Change<BriefGap>> all = new ArrayDeque<>();
    long last = ledger.view().sequence();
    for (long after = Math.max(position, freshAfter()); after < last; ) {
      List<Change<BriefGap>> page = archive.briefGapsAfter(after, Requests.PAGE_MOST);
      page.forEach(all::addFirst);
      after = page.isEmpty() ? last : all.getFirst().sequence();
      while (all.size() > NOTICES_MOST) {
        Gap oldest = all.removeLast().value().gap();
        Change<BriefGap> next = all.removeLast();
        all.addLast(
            new Change<>(next.sequence(), new BriefGap(covering(next.value().gap(), oldest), 0)));
      }
    }
    return all;
  }

  /** Whether what follows this page is long, if it is like the page. */
  boolean isFarBehind(long before, List<Change<Written>> page) {
    long left = ledger.view().sequence() - before;
    long chars = page.stream().mapToLong(it -> it.value().json().length()).sum();
    return !page.isEmpty() && (left > FAR_POSITIONS || chars / page.size() * left > FAR_CHARS);
  }

  /**
   * What stands for these gaps until their turn. A notice covers all that its gap does, and its
   * size does not depend on the gap's.
   */
  static List<Written> notices(List<Gap> newestFirst) {
    return newestFirst.stream().map(gap -> new Written(Written.Kind.GAP, notice(gap))).toList();
  }

  /** It needs no parsing, since the mark is the last field. */
  public static boolean isNotice(Written gap) {
    return gap.json().endsWith(",\"notice\":true}");
  }

  private static String notice(Gap brief) {
    Gap wide = brief.keys() == null ? brief : brief.withKeys(null).withCheckedLate(Map.of());
    return Json.MAPPER.<ObjectNode>valueToTree(wide).put("notice", true).toString();
  }

  /** It has the id of the first, whose turn comes last. */
  private static Gap covering(Gap one, Gap other) {
    Instant end = one.to();
    Instant otherEnd = other.to();
    return new Gap(
            one.id(),
            Stream.concat(one.rules().stream(), other.rules().stream()).distinct().toList(),
            Collections.min(List.of(one.from(), other.from())),
            end == null || otherEnd == null ? null : Collections.max(List.of(end, otherEnd)),
            "several gaps, which follow in their turn",
            null,
            null,
            null,
            List.of())
        .causedBy(one.cause());
  }
}
