package io.causeline.api;

import io.causeline.ledger.Ledger;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * What a receiver has blamed, and may take once it is mended. The ledger lists these changes apart
 * from the cursors, so they hold nothing up and a new leader repeats nothing for them. They are
 * offered in rounds, each of which ends after a few refusals in a row.
 */
final class RefusedItems {
  private static final Duration PAUSE = Duration.ofMinutes(5);
  private static final int REFUSALS_OF_A_ROUND = 10;

  private final Ledger ledger;
  private final String cursor;
  private long dueAt;
  private long offeredThrough;
  private int refusals;

  RefusedItems(Ledger ledger, String cursor, long nanos) {
    this.ledger = ledger;
    this.cursor = cursor;
    dueAt = nanos;
  }

  /** It does not put the next round off, or a receiver that often refuses would never have one. */
  void add(long change) throws InterruptedException, ExecutionException, TimeoutException {
    store(change, true);
  }

  /** The change to offer now, if any. */
  OptionalLong due(long nanos) {
    if (nanos - dueAt < 0) {
      return OptionalLong.empty();
    }
    List<Long> next = ledger.archive().refusedBy(cursor, offeredThrough, 1);
    if (next.isEmpty()) {
      offeredThrough = 0;
      endRound(nanos);
      return OptionalLong.empty();
    }
    return OptionalLong.of(next.get(0));
  }

  /** It has been taken, or is no longer in the feed. */
  void remove(long change) throws InterruptedException, ExecutionException, TimeoutException {
    store(change, false);
    offeredThrough = change;
    refusals = 0;
  }

  void refusedAgain(long change, long nanos) {
    offeredThrough = change;
    if (++refusals == REFUSALS_OF_A_ROUND) {
      endRound(nanos);
    }
  }

  private void endRound(long nanos) {
    refusals = 0;
    dueAt = nanos + PAUSE.toNanos();
  }

  private void store(long change, boolean refused)
      throws InterruptedException, ExecutionException, TimeoutException {
    ledger.setRefused(cursor, change, refused).get(Backlog.TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }
}
