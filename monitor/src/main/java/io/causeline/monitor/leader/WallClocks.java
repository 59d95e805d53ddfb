package io.causeline.monitor.leader;

import io.causeline.ledger.Ledger;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tells the ledger how far most monitors' wall clocks are from cluster time, which never follows
 * their steps. Reports and gaps bear that for their readers, and no verdict depends on it.
 */
public final class WallClocks {
  /** A monitor's figure: how far its wall clock is ahead. */
  public static final String AHEAD = "wallClockAheadMs";

  /** Less is within what two machines' clocks differ by. */
  private static final long NOTICED_MILLIS = 100;

  private final Ledger ledger;
  private @Nullable CompletableFuture<Void> write;
  private long written;

  public WallClocks(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Takes the figure of each monitor that has one. */
  public void lead(long[] aheadMillis) {
    long[] sorted = Arrays.stream(aheadMillis).sorted().toArray();
    // Of two in the middle, the one that is nearer to cluster time has that on its side.
    long low = sorted[(sorted.length - 1) / 2];
    long high = sorted[sorted.length / 2];
    long median = Math.abs(low) < Math.abs(high) ? low : high;
    long shown = Math.abs(median) < NOTICED_MILLIS ? 0 : median;
    if (write == null
        || write.isCompletedExceptionally()
        || (write.isDone() && Math.abs(median - written) >= NOTICED_MILLIS)) {
      written = shown;
      write = ledger.noteWallClocks(shown);
    }
  }

  /** Another leader may store something else. */
  public void follow() {
    write = null;
  }
}
