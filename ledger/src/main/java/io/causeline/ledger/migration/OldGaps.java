package io.causeline.ledger.migration;

import io.causeline.ledger.Ledger;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.View;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Closes the gaps that release 0.1.0 left open for silent nodes. No engine knows their ids, and
 * each states a gap of its own for a node that is still silent.
 */
public final class OldGaps {
  private static final int PAGE = 16;

  /** In place of a position: no release makes such gaps any more, so one look at all is enough. */
  private static final long ALL_READ = -1;

  private final Ledger ledger;
  private final Executor reader;
  private CompletableFuture<Long> step = CompletableFuture.completedFuture(0L);
  private long readThrough;

  /** {@code reader} may wait for the ledger. */
  public OldGaps(Ledger ledger, Executor reader) {
    this.ledger = ledger;
    this.reader = reader;
  }

  /** Call it only while this monitor leads. It has the next page of gaps read, and never waits. */
  public void close(View view, long now) {
    if (!step.isDone()) {
      return;
    }
    long after = step.isCompletedExceptionally() ? readThrough : step.join();
    readThrough = after;
    if (after != ALL_READ && view.openGaps() > view.openLosses().size()) {
      step =
          CompletableFuture.supplyAsync(() -> ledger.archive().gapsAfter(after, PAGE), reader)
              .thenCompose(page -> close(page, now));
    }
  }

  private CompletableFuture<Long> close(List<StoredFindings.Change<Gap>> page, long now) {
    long next = page.isEmpty() ? ALL_READ : page.get(page.size() - 1).sequence();
    List<Gap> closed =
        page.stream()
            .map(StoredFindings.Change::value)
            .filter(OldGaps::isOpenSilence)
            .map(gap -> closed(gap, now))
            .toList();
    return closed.isEmpty()
        ? CompletableFuture.completedFuture(next)
        : ledger
            .submit(new Findings(List.of(), closed, List.of(), Map.of(), Map.of()))
            .thenApply(stored -> next);
  }

  /** The ledger keeps other gaps open too, such as that of a rule which is off. */
  private static boolean isOpenSilence(Gap gap) {
    return gap.to() == null && !gap.isOfDeclaredLoss() && gap.reason().endsWith(" fell silent");
  }

  private static Gap closed(Gap open, long now) {
    return new Gap(
        open.id(),
        open.rules(),
        open.from(),
        Times.instant(now),
        open.reason(),
        open.nodes(),
        null,
        null,
        List.of());
  }
}
