package io.causeline.api;

import io.causeline.ledger.Audience;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.View;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What one leader has still to post to one receiver. Cursors in the ledger stay behind all of it,
 * so the next leader repeats and never skips. Gaps have their own, since some are held back, and so
 * has what is set aside.
 */
final class Backlog {
  private static final int PAGE = 100;
  private static final int PAGES_AT_ONCE = 100;
  static final int TIMEOUT_SECONDS = 10;

  /** With these a call stays under 1 MB, which is a common limit. */
  private static final int GAPS_PER_CALL = 400;

  /** With this many set aside the receiver is simply broken, and the rest wait in the ledger. */
  private static final int ASIDE_MOST = 100;

  private static final String GAPS = "-gaps";

  /** The ledger counts a deletion beyond the other two cursors as missed, so those pass on. */
  private static final String ASIDE = "-aside";

  /** Stays behind the gaps that are held back too, since any of them may yet be set aside. */
  private static final String GAPS_ASIDE = GAPS + ASIDE;

  /** Not a position but a count, which the ledger keeps as it keeps the cursors. */
  private static final String GIVEN_UP = "-given-up";

  private final Ledger ledger;
  private final Audience audience;
  private final String lineage;
  private final String reportCursor;
  private final String gapCursor;
  private final LastingGaps lasting = new LastingGaps();
  private final List<News> waiting = new ArrayList<>();
  private final Deque<News> aside = new ArrayDeque<>();
  private final long reportsPosted;
  private final AsideList reportsAside;
  private final AsideList gapsAside;
  private long read;
  private long givenUp;

  Backlog(Ledger ledger, String cursor, Audience audience) {
    this.audience = audience;
    this.ledger = ledger;
    reportCursor = cursor;
    gapCursor = cursor + GAPS;
    View view = ledger.view();
    lineage = Feed.lineageOf(view);
    Map<String, Long> cursors = view.cursors();
    reportsPosted =
        Math.min(
            cursors.getOrDefault(reportCursor, 0L),
            cursors.getOrDefault(cursor + ASIDE, Long.MAX_VALUE));
    long gapsPosted =
        Math.min(
            cursors.getOrDefault(gapCursor, Long.MAX_VALUE),
            cursors.getOrDefault(cursor + GAPS_ASIDE, Long.MAX_VALUE));
    read = Math.min(gapsPosted, reportsPosted);
    reportsAside = new AsideList(reportCursor, read, view);
    gapsAside = new AsideList(gapCursor, read, view);
    givenUp = cursors.getOrDefault(cursor + GIVEN_UP, 0L);
  }

  /** How many things the receiver with this cursor has blamed, or were deleted first. */
  static long missed(Ledger ledger, String cursor) {
    View view = ledger.view();
    return view.storage().missedBy(cursor).reports()
        + view.storage().missedBy(cursor + GAPS).gaps()
        + view.cursors().getOrDefault(cursor + GIVEN_UP, 0L);
  }

  void countGivenUp() {
    givenUp++;
  }

  /** Whether the ledger has been recovered from older data, with its own cursors, since. */
  boolean isOutdated() {
    return !lineage.equals(Feed.lineageOf(ledger.view()));
  }

  /** The next things to post, at most {@code limit}. They stay here until they are removed. */
  List<News> next(int limit, long nanos) throws InterruptedException {
    if (waiting.isEmpty()) {
      readFeed(nanos);
      waiting.addAll(lasting.due(nanos));
    }
    int count = 0;
    for (int gaps = 0; count < Math.min(limit, waiting.size()) && gaps < GAPS_PER_CALL; count++) {
      gaps += waiting.get(count) instanceof News.OfGap ? 1 : 0;
    }
    return List.copyOf(waiting.subList(0, count));
  }

  void remove(int count) {
    dropEarlierVersions(waiting.subList(0, count));
    waiting.subList(0, count).clear();
  }

  /** A gap's open version must not reach the receiver after its closed one. */
  private void dropEarlierVersions(List<News> later) {
    aside.removeIf(old -> later.stream().anyMatch(news -> news.id().equals(old.id())));
  }

  /**
   * Lets the others pass the first thing, which the cursors stay behind. False if there is no room.
   */
  boolean setAside() {
    dropEarlierVersions(waiting.subList(0, 1));
    return aside.size() < ASIDE_MOST && aside.add(waiting.remove(0));
  }

  /** The thing that was set aside, or last refused, longest ago. */
  @Nullable News oldestAside() {
    return aside.peek();
  }

  boolean isDeleted(News item) {
    StoredFindings archive = ledger.archive();
    return !(item instanceof News.OfCleared)
        && (item instanceof News.OfGap
                ? archive.gap(item.id())
                : archive.report(item.id()).or(() -> archive.suspect(item.id())))
            .isEmpty();
  }

  void triedAside(boolean done) {
    News tried = aside.remove();
    if (!done) {
      aside.add(tried);
    }
  }

  /** Makes the oldest thing that was set aside the next to post, so that it can be given up. */
  void takeBackAside() {
    waiting.add(0, aside.remove());
  }

  void storeCursors() throws InterruptedException, ExecutionException, TimeoutException {
    long reports = before(waiting.stream().mapToLong(News::position), read);
    long gaps = before(lasting.heldPositions(), reports);
    // The count goes first, so that no crash leaves a thing passed and uncounted.
    if (givenUp > 0) {
      advance(reportCursor + GIVEN_UP, givenUp);
    }
    if (!isOutdated()) {
      List<Long> changes = aside.stream().map(News::position).sorted().toList();
      reportsAside.store(reports, changes, ledger);
      gapsAside.store(gaps, changes, ledger);
    }
    advance(reportCursor + ASIDE, before(aside.stream().mapToLong(News::position), reports));
    advance(reportCursor + GAPS_ASIDE, before(aside.stream().mapToLong(News::position), gaps));
    advance(gapCursor, gaps);
    advance(reportCursor, reports);
  }

  private void readFeed(long nanos) throws InterruptedException {
    if (read >= ledger.view().sequence()) {
      return;
    }
    Feed feed = feedAfter(read);
    for (int pages = 0; pages < PAGES_AT_ONCE && read < ledger.view().sequence(); pages++) {
      Page page = feed.changes(PAGE);
      // Read after the page, so that it knows every rule that the page names.
      StoredRules rules = ledger.view().rules();
      page.changes().stream().filter(it -> isWanted(it, rules)).forEach(it -> add(it, nanos));
      read = page.next();
    }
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
    return audience.wantsGap(Objects.requireNonNull(change.gap()), rules);
  }

  private void add(Change change, long nanos) {
    News news = newsOf(change);
    if (news instanceof News.OfGap gap
        ? lasting.admit(gap, nanos)
        : change.position() > reportsPosted) {
      waiting.add(news);
    }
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
    return News.OfGap.of(change.position(), Objects.requireNonNull(change.gap()));
  }

  /** Empty if it has been deleted, or has a later version, which is posted in its own turn. */
  Optional<News> at(long position) {
    return feedAfter(position - 1).changes(1).changes().stream()
        .filter(change -> change.position() == position)
        .map(Backlog::newsOf)
        .findAny();
  }

  private Feed feedAfter(long position) {
    return new Feed(ledger, ledger.archive(), position, lineage)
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
