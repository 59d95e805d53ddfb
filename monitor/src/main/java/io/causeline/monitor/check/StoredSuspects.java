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
import org.jspecify.annotations.Nullable;

/**
 * Reads the suspects that a partition's last owner may have shown after its last checkpoint. The
 * new owner can find such a trigger held at once, and must know to clear it.
 */
final class StoredSuspects {
  private static final long CHECKPOINT_AGE_MAX = 3 * Timing.PROMISE;
  private static final int PAGE = 50;
  private static final CompletableFuture<SuspectedTriggers> NONE =
      CompletableFuture.completedFuture(SuspectedTriggers.NONE);

  private final Ledger ledger;
  private final Executor reader;
  private Reading latest = new Reading(NONE, 0);

  /** Whether the latest reading has yet to look at the ledger, and so will do for anyone. */
  private volatile boolean isQueued;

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
    if (now - latest.begunAt > Timing.QUICK_RETRY && !isQueued) {
      View view = ledger.view();
      long from = Math.max(0, view.overallCheckedThrough() - CHECKPOINT_AGE_MAX);
      // Only records that were missing, and may yet come, can clear a suspect.
      boolean mayClear =
          view.roster().stream()
              .anyMatch(node -> node.since() > from || node.status() == NodeState.Status.SILENT);
      latest = new Reading(mayClear ? afterLatest(from) : NONE, now);
    }
    return latest;
  }

  private CompletableFuture<SuspectedTriggers> afterLatest(long from) {
    var recent = new ReportSearch(null, null, null, null, Times.instant(from), null);
    isQueued = true;
    return latest
        .triggers
        .exceptionally(unavailable -> SuspectedTriggers.NONE)
        .thenComposeAsync(
            earlier -> {
              isQueued = false;
              return pagesFrom(null, ledger.archive().proven(), recent, new ArrayList<>());
            },
            reader);
  }

  private CompletableFuture<SuspectedTriggers> pagesFrom(
      @Nullable String place, StoredFindings archive, ReportSearch recent, List<String> triggers) {
    StoredFindings.Page page = archive.suspects(recent, place, PAGE);
    page.reports().forEach(suspect -> triggers.add(suspect.trigger()));
    return page.next() == null
        ? CompletableFuture.completedFuture(new SuspectedTriggers(triggers))
        : CompletableFuture.completedFuture(page.next())
            .thenComposeAsync(next -> pagesFrom(next, archive, recent, triggers), reader);
  }
}
