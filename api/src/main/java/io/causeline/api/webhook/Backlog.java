package io.causeline.api.webhook;

import io.causeline.api.Change;
import io.causeline.api.Feed;
import io.causeline.api.Page;
import io.causeline.ledger.Audience;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.MissedNews;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.StoredWebhook;
import io.causeline.ledger.View;
import io.causeline.report.Gap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What one leader has still to post to one receiver. Cursors in the ledger stay behind all of it,
 * so the next leader repeats and never skips. Gaps have their own, since they go before everything
 * else, and some are held back.
 */
final class Backlog {
  private static final int PAGE = 100;
  private static final int PAGES_AT_ONCE = 100;
  static final int TIMEOUT_SECONDS = 10;

  /** With these a call stays under 1 MB, which is a common limit. */
  static final int GAPS_PER_CALL = 400;

  private static final String GAPS = StoredWebhook.GAPS;

  /** Only a ledger that has had an earlier format has these two. */
  private static final String ASIDE = StoredWebhook.ASIDE;

  private static final String GAPS_ASIDE = GAPS + ASIDE;

  private static final String GIVEN_UP = MissedNews.GIVEN_UP;

  private final Ledger ledger;

  /** For items that have been read before, so that it need not wait again. */
  private final StoredFindings proven;

  private final Audience audience;
  private final String lineage;
  private final String reportCursor;
  private final String gapCursor;
  private final LastingGaps lasting = new LastingGaps();
  private final List<News> waiting = new ArrayList<>();

  /** The gaps for which the next call has no room. */
  private final Queue<News> furtherGaps = new ArrayDeque<>();

  /** Whether the gaps that were read last have passed a report, and none has been posted since. */
  private boolean isReportsTurn;

  private long read;
  private long gapsRead;
  private long givenUp;

  Backlog(Ledger ledger, String cursor, Audience audience) {
    this.audience = audience;
    this.ledger = ledger;
    proven = ledger.archive().proven();
    reportCursor = cursor;
    gapCursor = cursor + GAPS;
    View view = ledger.view();
    lineage = Feed.lineageOf(view);
    Map<String, Long> cursors = view.cursors();
    read =
        Math.min(
            cursors.getOrDefault(reportCursor, 0L),
            cursors.getOrDefault(cursor + ASIDE, Long.MAX_VALUE));
    gapsRead =
        Math.min(
            cursors.getOrDefault(gapCursor, read),
            cursors.getOrDefault(cursor + GAPS_ASIDE, Long.MAX_VALUE));
    givenUp = cursors.getOrDefault(cursor + GIVEN_UP, 0L);
  }

  /** A position up to which the receiver with this cursor has had each gap that opened. */
  static long openGapsPosted(View view, String cursor) {
    return Math.max(
        view.cursors().getOrDefault(cursor, 0L), view.cursors().getOrDefault(cursor + GAPS, 0L));
  }

  void countGivenUp() {
    givenUp++;
  }

  /** Whether the ledger has been recovered from older data, with its own cursors, since. */
  boolean isOutdated() {
    return !lineage.equals(Feed.lineageOf(ledger.view()));
  }

  /**
   * The next things to post, at most {@code limit}. They stay here until they are removed.
   *
   * @param keepsFirst whether the first is being tried again, so that no gap may pass it
   */
  List<News> next(int limit, boolean keepsFirst, long nanos) {
    if (waiting.stream().allMatch(Backlog::isGap)) {
      readAllButGaps();
    }
    if (waiting.stream().noneMatch(Backlog::isGap)) {
      waiting.addAll(keepsFirst && !waiting.isEmpty() ? 1 : 0, nextGaps(nanos));
    }
    int count = waiting.size();
    // Reports wait for the gaps that have been read, and go with the last of them.
    while (!furtherGaps.isEmpty() && !isGap(waiting.get(count - 1))) {
      count--;
    }
    return List.copyOf(waiting.subList(0, Math.min(limit, count)));
  }

  private List<News> nextGaps(long nanos) {
    if (furtherGaps.isEmpty() && !isReportsTurn) {
      readGaps(nanos);
      furtherGaps.addAll(lasting.due(nanos));
      isReportsTurn = !furtherGaps.isEmpty() && !waiting.isEmpty();
    }
    int count = Math.min(GAPS_PER_CALL, furtherGaps.size());
    return Stream.generate(furtherGaps::remove).limit(count).toList();
  }

  private static boolean isGap(News item) {
    return item instanceof News.OfGap;
  }

  void remove(int count) {
    List<News> done = waiting.subList(0, count);
    isReportsTurn &= done.stream().allMatch(Backlog::isGap);
    done.clear();
  }

  /** Makes something that the cursors have passed the next to post. */
  void takeBack(News item) {
    waiting.add(0, item);
  }

  /** Whether neither a report nor a gap has this id. */
  boolean isDeleted(String id) {
    return proven.report(id).isEmpty() && proven.gap(id).isEmpty();
  }

  void storeCursors() throws InterruptedException, ExecutionException, TimeoutException {
    Stream<News> unposted =
        Stream.concat(waiting.stream().filter(Backlog::isGap), furtherGaps.stream());
    long gapsInTurn = before(unposted.mapToLong(News::position), gapsRead);
    long reports = before(waiting.stream().mapToLong(News::position), Math.min(read, gapsInTurn));
    long gaps = before(lasting.heldPositions(), gapsInTurn);
    // The count goes first, so that no crash leaves a thing passed and uncounted.
    if (givenUp > 0) {
      advance(reportCursor + GIVEN_UP, givenUp);
    }
    if (ledger.view().cursors().containsKey(reportCursor + ASIDE)) {
      advance(reportCursor + ASIDE, reports);
      advance(reportCursor + GAPS_ASIDE, gaps);
    }
    advance(gapCursor, gaps);
    advance(reportCursor, reports);
  }

  private void readAllButGaps() {
    var kinds = EnumSet.complementOf(EnumSet.of(StoredFindings.Written.Kind.GAP));
    read = readAfter(read, feed -> feed.giving(kinds).changes(PAGE), waiting::add);
  }

  private void readGaps(long nanos) {
    gapsRead =
        readAfter(
            gapsRead,
            feed -> feed.briefGaps(PAGE),
            news -> {
              if (lasting.admit((News.OfGap) news, nanos)) {
                furtherGaps.add(news);
              }
            });
  }

  /** Returns how far it has come. If it fails, it has passed nothing on. */
  private long readAfter(long position, Function<Feed, Page> nextPage, Consumer<News> wanted) {
    if (position >= ledger.view().sequence()) {
      return position;
    }
    Feed feed = feedAfter(position, ledger.archive());
    List<News> found = new ArrayList<>();
    for (int pages = 0;
        pages < PAGES_AT_ONCE && feed.position() < ledger.view().sequence();
        pages++) {
      Page page = nextPage.apply(feed);
      // Read after the page, so that it knows every rule that the page names.
      StoredRules rules = ledger.view().rules();
      page.changes().stream()
          .filter(it -> isWanted(it, rules))
          .forEach(it -> found.add(newsOf(it)));
    }
    found.forEach(wanted);
    return feed.position();
  }

  private boolean isWanted(Change change, StoredRules rules) {
    if (change.report() != null) {
      return audience.wantsReport(
          change.report().rule(), change.report().settledAt(), change.report().triage(), rules);
    } else if (change.suspect() != null) {
      return audience.wantsSuspect(change.suspect().rule(), change.suspect().settledAt(), rules);
    } else if (change.confirmed() != null) {
      StoredFindings.Cleared suspect = change.confirmed().suspect();
      return audience.wantsSuspect(suspect.rule(), suspect.settledAt(), rules);
    } else if (change.cleared() != null) {
      return audience.wantsSuspect(change.cleared().rule(), change.cleared().settledAt(), rules);
    }
    return audience.wantsGap(gapOf(change), rules);
  }

  private static News newsOf(Change change) {
    if (change.report() != null) {
      return News.OfReport.of(change.position(), change.report());
    } else if (change.suspect() != null) {
      return News.OfSuspect.of(change.position(), change.suspect());
    } else if (change.cleared() != null) {
      return new News.OfCleared(change.position(), change.cleared().id());
    } else if (change.confirmed() != null) {
      return new News.OfConfirmed(change.position(), change.confirmed().suspect().id());
    }
    return News.OfGap.of(change.position(), gapOf(change));
  }

  private static Gap gapOf(Change change) {
    return change.brief() != null ? change.brief().gap() : Objects.requireNonNull(change.gap());
  }

  /**
   * Empty if it has been deleted, or has a later version that is posted in its own turn. A gap's
   * may pass for old news there, so that is given as it is now.
   */
  Optional<News> at(long position, String id) {
    return feedAfter(position - 1, proven).changes(1).changes().stream()
        .filter(change -> change.position() == position)
        .map(Backlog::newsOf)
        .findAny()
        .or(() -> proven.gap(id).map(gap -> News.OfGap.of(position, gap)));
  }

  private Feed feedAfter(long position, StoredFindings archive) {
    return new Feed(ledger, archive, position, lineage)
        .giving(EnumSet.allOf(StoredFindings.Written.Kind.class));
  }

  private static long before(LongStream positions, long most) {
    return positions.map(position -> position - 1).reduce(most, Math::min);
  }

  private void advance(String cursor, long position)
      throws InterruptedException, ExecutionException, TimeoutException {
    if (!isOutdated() && position > ledger.view().cursors().getOrDefault(cursor, -1L)) {
      ledger.advanceCursor(cursor, position).get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }
}
