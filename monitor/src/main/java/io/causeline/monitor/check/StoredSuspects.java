package io.causeline.monitor.check;

import io.causeline.engine.host.Timing;
import io.causeline.engine.state.SuspectedTriggers;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.View;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads the suspects that a partition's last owner may have shown after its last checkpoint. The
 * new owner can find such a trigger held at once, and must know to clear it. Late checking may need
 * older ones too.
 */
final class StoredSuspects {
  private static final long CHECKPOINT_AGE_MAX = 3 * Timing.PROMISE;
  private static final int PAGE = 50;
  private static final long NOT_QUEUED = Long.MAX_VALUE;
  private static final CompletableFuture<SuspectedTriggers> NONE =
      CompletableFuture.completedFuture(SuspectedTriggers.NONE);

  private final Ledger ledger;
  private final Executor reader;
  private Reading latest = new Reading(NONE, 0);

  /** Where the latest reading will begin, while it has yet to look at the ledger. */
  private final AtomicLong queuedFrom = new AtomicLong(NOT_QUEUED);

  /** Its triggers fail to come if the ledger is unavailable. */
  record Reading(CompletableFuture<SuspectedTriggers> triggers, long begunAt) {
    /** Until it is done, a replay must note each trigger that holds. */
    boolean isAwaited(long now) {
      return !triggers.isDone() && now - begunAt < Timing.RETRY / 2;
    }
  }

  /** {@code reader} may wait for the ledger. It has other work too, so each page is a task. */
  StoredSuspects(Ledger ledger, Executor reader) {
    this.ledger = ledger;
    this.reader = reader;
  }

  /** Partitions that move together share one reading, and one is made at a time. */
  Reading read(long now) {
    if (now - latest.begunAt <= Timing.QUICK_RETRY) {
      return latest;
    }
    View view = ledger.view();
    long from = Math.max(0, view.overallCheckedThrough() - CHECKPOINT_AGE_MAX);
    // Only records that were missing, and may yet come, can clear a suspect.
    boolean mayClear =
        view.roster().stream()
            .anyMatch(node -> node.since() > from || node.status() == NodeState.Status.SILENT);
    return mayClear ? readFrom(from, now) : new Reading(NONE, now);
  }

  /** Reads all that were settled from this time on. */
  Reading readFrom(long from, long now) {
    if (queuedFrom.getAndAccumulate(from, Math::min) == NOT_QUEUED) {
      var triggers =
          latest
              .triggers
              .exceptionally(unavailable -> SuspectedTriggers.NONE)
              .thenComposeAsync(earlier -> begin(queuedFrom.getAndSet(NOT_QUEUED)), reader);
      latest = new Reading(triggers, now);
    }
    return latest;
  }

  private CompletableFuture<SuspectedTriggers> begin(long from) {
    var search = new ReportSearch(null, null, null, null, Times.instant(from), null);
    return pagesFrom(null, ledger.archive().proven(), search, new ArrayList<>())
        .thenApply(ids -> new SuspectedTriggers(ids, from));
  }

  private CompletableFuture<List<String>> pagesFrom(
      @Nullable String place, StoredFindings archive, ReportSearch recent, List<String> triggers) {
    StoredFindings.Page page = archive.suspects(recent, place, PAGE);
    page.reports().forEach(suspect -> triggers.add(suspect.trigger()));
    return page.next() == null
        ? CompletableFuture.completedFuture(triggers)
        : CompletableFuture.completedFuture(page.next())
            .thenComposeAsync(next -> pagesFrom(next, archive, recent, triggers), reader);
  }
}
