package io.causeline.monitor.check;

import io.causeline.engine.host.Timing;
import io.causeline.engine.owner.StoredGaps;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.View;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads the new gaps for {@link StoredGaps} after a takeover, a late pass or a gap of the leader's.
 * It waits until checking has caught up, so it adds nothing to an overload.
 */
final class GapReview {
  private static final int PAGE = 100;

  /** For so long after a review, it still reads the gaps that slower monitors widen. */
  private static final long FOLLOWS_FOR = 6 * Timing.PROMISE;

  private final Ledger ledger;
  private final Executor reader;
  private @Nullable CompletableFuture<List<StoredFindings.Change<Gap>>> page;
  private long held;
  private long leadersTimes;
  private boolean due;
  private long dueSince;
  private long notBefore;
  private long followsUntil;

  /** {@code reader} may wait for the ledger. */
  GapReview(Ledger ledger, Executor reader) {
    this.ledger = ledger;
    this.reader = reader;
  }

  /** Whether some gaps may have yet to say that they were checked. */
  boolean isDue() {
    return due;
  }

  /** Says that the engine has been dropped, with all its partitions. */
  void startAfresh() {
    held = 0;
  }

  /**
   * Call it after each turn. Returns the gaps to state.
   *
   * @param partitions as bits, those that the engine holds
   */
  List<Gap> follow(StoredGaps gaps, long partitions, View view, long now) {
    long times = view.flaggedThrough() + view.underOpenGapThrough();
    if ((partitions & ~held) != 0 || times != leadersTimes || gaps.awaitLateCheck()) {
      due = view.gaps() > 0;
      dueSince = now;
      page = null;
    }
    held = partitions;
    leadersTimes = times;
    if (!gaps.areCheckedThrough(dueSince) || view.overallCheckedThrough() <= dueSince) {
      // What its own late passes say must first be stored.
      notBefore = now + Timing.RETRY;
    }
    if (now < notBefore) {
      return List.of();
    } else if (!due && now > followsUntil) {
      gaps.moveTo(view.sequence());
      return List.of();
    }
    long position = gaps.position();
    if (page == null) {
      page =
          CompletableFuture.supplyAsync(() -> ledger.archive().gapsAfter(position, PAGE), reader);
    }
    CompletableFuture<List<StoredFindings.Change<Gap>>> read = page;
    if (!read.isDone()) {
      return List.of();
    }
    if (read.isCompletedExceptionally()) {
      page = null;
      notBefore = now + Timing.RETRY;
      return List.of();
    }
    List<StoredFindings.Change<Gap>> changes = read.join();
    if (changes.stream().anyMatch(change -> endsUnjudged(change.value(), gaps, now))) {
      return List.of();
    }
    page = null;
    if (changes.isEmpty()) {
      followsUntil = due ? now + FOLLOWS_FOR : followsUntil;
      due = false;
      notBefore = now + Timing.RETRY;
    }
    changes.forEach(change -> gaps.moveTo(change.sequence()));
    return gaps.checked(changes.stream().map(StoredFindings.Change::value).toList());
  }

  /** Whether the gap was closed so lately that this monitor has yet to judge its end. */
  private static boolean endsUnjudged(Gap gap, StoredGaps gaps, long now) {
    long end = gap.to() == null ? Long.MAX_VALUE : Times.micros(gap.to());
    return end < now + 2 * Timing.RETRY && !gaps.areCheckedThrough(end);
  }
}
