package io.causeline.monitor.leader;

import io.causeline.ledger.Archive;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Closes the gaps that release 0.1.0 left open for silent nodes. No engine knows their ids, and
 * each states a gap of its own for a node that is still silent.
 */
public final class OldGaps {
  private static final int PAGE = 16;

  private final Ledger ledger;
  private CompletableFuture<Void> write = CompletableFuture.completedFuture(null);
  private long readThrough;

  public OldGaps(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Call it only while this monitor leads. Each call reads one page of the stored gaps. */
  public void close(View view, long now) {
    if (view.openGaps() <= view.openLosses().size() || !write.isDone()) {
      return;
    }
    List<Archive.Change<Gap>> page =
        ledger.archive().gapsAfter(write.isCompletedExceptionally() ? 0 : readThrough, PAGE);
    if (!page.isEmpty()) {
      readThrough = page.get(page.size() - 1).sequence();
      List<Gap> closed =
          page.stream()
              .map(Archive.Change::value)
              .filter(OldGaps::isOpenSilence)
              .map(gap -> closed(gap, now))
              .toList();
      write =
          closed.isEmpty()
              ? CompletableFuture.completedFuture(null)
              : ledger.submit(new Findings(List.of(), closed, List.of(), Map.of(), Map.of()));
    }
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
