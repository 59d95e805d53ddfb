package io.causeline.api;

import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Tells the ledger what is set aside behind one cursor, whenever its list may be out of date. */
final class AsideList {
  private final String cursor;

  /** Null if the outcome of the latest write is unknown. */
  private @Nullable List<Long> told = List.of();

  private long toldThrough;

  /** The ledger's list, which may be an earlier leader's, has nothing beyond this. */
  private long listEnd;

  AsideList(String cursor, long takenThrough, View view) {
    this.cursor = cursor;
    toldThrough = takenThrough;
    listEnd = view.sequence();
  }

  /** As {@link Ledger#setAside}. */
  void store(long through, List<Long> changes, Ledger ledger)
      throws InterruptedException, ExecutionException, TimeoutException {
    if (changes.equals(told) && toldThrough >= Math.min(through, listEnd)) {
      return;
    }
    listEnd = changes.stream().reduce(listEnd, Math::max);
    told = null;
    ledger.setAside(cursor, through, changes).get(Backlog.TIMEOUT_SECONDS, TimeUnit.SECONDS);
    told = changes;
    toldThrough = through;
  }
}
