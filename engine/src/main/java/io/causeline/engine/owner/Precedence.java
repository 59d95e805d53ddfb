package io.causeline.engine.owner;

import io.causeline.engine.host.Timing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Says who goes first while partitions stand at different slices, as after a takeover. Those behind
 * do, which keeps the latest report as early as it can be. But once that has used up the others'
 * slack, all would be late together, and so those go first. See
 * journal/decisions/who-goes-first.md.
 */
final class Precedence {
  private static final int SLICES_APART_MAX = 2;

  /** A partition that waits until it lags this far has just the time left for its searches. */
  private static final long SLACK_MICROS = Timing.PROMISE * 35 / 100;

  /** Slices' owners keep cells for half a minute, so no partition is left behind for longer. */
  private static final long LEFT_MICROS_MAX = Timing.PROMISE * 25 / 10;

  /** Where a partition stands. */
  interface Cursor {
    long nextSlice();

    long frontier();

    long sealableAt(long time);
  }

  private Precedence() {}

  /**
   * Takes out of {@code ready} the partitions that should leave this turn to others.
   *
   * @param present the time up to which slices could be sealed
   */
  static void apply(
      List<? extends Cursor> all, Set<? extends Cursor> ready, int threads, long present) {
    if (ready.size() <= threads || standTogether(all)) {
      return;
    }
    List<Cursor> inOrder = new ArrayList<>(all);
    inOrder.sort(Comparator.comparingLong(each -> each.nextSlice()));
    Cursor usual = inOrder.get(inOrder.size() / 2);
    if (present - usual.sealableAt(usual.frontier()) > SLACK_MICROS
        && present - usual.frontier() < Timing.PROMISE
        && present - inOrder.get(0).frontier() < LEFT_MICROS_MAX) {
      ready.removeIf(each -> each.frontier() < usual.frontier() - Timing.RETRY);
    }
    // One that is past the promise holds no other back, and neither do fewer than there are
    // threads.
    inOrder.removeIf(each -> !ready.contains(each) || present - each.frontier() >= Timing.PROMISE);
    if (inOrder.size() > threads) {
      long last = inOrder.get(threads - 1).nextSlice() + SLICES_APART_MAX;
      ready.removeIf(each -> each.nextSlice() > last);
    }
  }

  private static boolean standTogether(List<? extends Cursor> all) {
    for (Cursor each : all) {
      if (each.nextSlice() != all.get(0).nextSlice()) {
        return false;
      }
    }
    return true;
  }
}
