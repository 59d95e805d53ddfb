package io.causeline.monitor.check;

import io.causeline.engine.host.Timing;
import io.causeline.ledger.Archive;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.Search;
import io.causeline.ledger.View;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Reads the suspects that a partition's last owner may have shown after its last checkpoint. The
 * new owner can find such a trigger held at once, and must know to clear it.
 */
final class StoredSuspects {
  private static final long CHECKPOINT_AGE_MAX = 3 * Timing.PROMISE;
  private static final int PAGE = 50;
  private static final int READ_MAX = 8_000;

  private final Ledger ledger;
  private final Executor reader;
  private Reading latest = new Reading(CompletableFuture.completedFuture(List.of()), 0);

  /** The ids of the suspects' triggers. */
  record Reading(CompletableFuture<List<String>> triggers, long begunAt) {
    /** A replay could pass them before they are known, but they are not worth a late takeover. */
    boolean isAwaited(long now) {
      return !triggers.isDone() && now - begunAt < Timing.RETRY / 2;
    }
  }

  /** {@code reader} may wait for the ledger. */
  StoredSuspects(Ledger ledger, Executor reader) {
    this.ledger = ledger;
    this.reader = reader;
  }

  /** Partitions that move together share one reading. */
  Reading read(long now) {
    if (now - latest.begunAt > Timing.QUICK_RETRY) {
      View view = ledger.view();
      long from = Math.max(0, view.overallCheckedThrough() - CHECKPOINT_AGE_MAX);
      // Only records that were missing, and may yet come, can clear a suspect.
      boolean mayClear =
          view.roster().stream()
              .anyMatch(node -> node.since() > from || node.status() == NodeState.Status.SILENT);
      latest =
          new Reading(
              mayClear
                  ? CompletableFuture.supplyAsync(() -> triggersSince(from), reader)
                      .exceptionally(unavailable -> List.of())
                  : CompletableFuture.completedFuture(List.of()),
              now);
    }
    return latest;
  }

  private List<String> triggersSince(long from) {
    Archive archive = ledger.archive().proven();
    var recent = new Search(null, null, null, null, Times.instant(from), null);
    List<String> triggers = new ArrayList<>();
    String next = null;
    do {
      Archive.Page page = archive.suspects(recent, next, PAGE);
      page.reports().forEach(suspect -> triggers.add(suspect.trigger()));
      next = page.next();
    } while (next != null && triggers.size() < READ_MAX);
    return triggers;
  }
}
