package io.causeline.api.webhook;

import io.causeline.ledger.Ledger;
import io.causeline.ledger.StoredFindings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * What a receiver would not take, and may take once it is mended. The ledger lists these changes
 * apart from the cursors, so they hold nothing up and a new leader repeats nothing for them. They
 * are offered in rounds, each of which ends after a few refusals in a row. An offer has one item,
 * and twice as many after each that is taken.
 */
final class RefusedItems {
  private final Ledger ledger;
  private final StoredFindings stored;
  private final String list;
  private final int refusalsOfARound;
  private final Duration pause;
  private long dueAt;
  private long offeredThrough;
  private int refusals;
  private int size = 1;
  private boolean hasAny;

  RefusedItems(Ledger ledger, String list, Duration pause, int refusalsOfARound, long nanos) {
    this.refusalsOfARound = refusalsOfARound;
    // Only this leader writes the list.
    stored = ledger.archive().proven();
    this.ledger = ledger;
    this.list = list;
    this.pause = pause;
    dueAt = nanos;
    hasAny = !after(0, 1).isEmpty();
  }

  boolean hasAny() {
    return hasAny;
  }

  /**
   * It does not put the next round off, or a receiver that often refuses would never have one.
   *
   * @param id that of a gap, or of a report whose deletion is to be counted; else empty
   */
  void add(long change, String id)
      throws InterruptedException, ExecutionException, TimeoutException {
    hasAny = true;
    await(ledger.setRefused(list, change, id));
  }

  /** The changes to offer now, if any, each with its id. */
  List<StoredFindings.Change<String>> due(long nanos) {
    if (!hasAny || nanos - dueAt < 0) {
      return List.of();
    }
    List<StoredFindings.Change<String>> next = after(offeredThrough, size);
    if (next.isEmpty()) {
      offeredThrough = 0;
      endRound(nanos);
    }
    return next;
  }

  /** They have been taken, or are no longer in the feed. */
  void remove(List<Long> changes)
      throws InterruptedException, ExecutionException, TimeoutException {
    await(
        CompletableFuture.allOf(
            changes.stream()
                .map(change -> ledger.setRefused(list, change, null))
                .toArray(CompletableFuture<?>[]::new)));
    hasAny = !after(0, 1).isEmpty();
  }

  /** Call it before each offer, so that a receiver which hangs up is not asked at every run. */
  void expectRefusal(List<News> offered, long nanos) {
    size = 1;
    if (offered.size() == 1) {
      offeredThrough = offered.get(0).position();
      if (++refusals == refusalsOfARound) {
        endRound(nanos);
      }
    }
  }

  void taken(List<News> offered, long nanos)
      throws InterruptedException, ExecutionException, TimeoutException {
    remove(offered.stream().map(News::position).toList());
    size = Math.min(2 * offered.size(), Backlog.GAPS_PER_CALL);
    refusals = 0;
    dueAt = nanos;
  }

  private List<StoredFindings.Change<String>> after(long change, int limit) {
    return stored.refusedBy(list, change, limit);
  }

  private void endRound(long nanos) {
    refusals = 0;
    dueAt = nanos + pause.toNanos();
  }

  private static void await(CompletableFuture<Void> write)
      throws InterruptedException, ExecutionException, TimeoutException {
    write.get(Backlog.TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }
}
