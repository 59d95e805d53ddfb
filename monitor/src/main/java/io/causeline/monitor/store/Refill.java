package io.causeline.monitor.store;

import io.causeline.ledger.View;
import io.causeline.monitor.peer.Standing;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.placement.Assignment;
import io.causeline.report.NodeState;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Gets the pieces from before this process began that it should hold, newest first. Its disk may
 * have been lost, and then they have one copy too few for as long as a search can need them. The
 * thread that writes the store calls it, so a slow disk slows it too.
 */
public final class Refill {
  private static final int SLICES_AT_ONCE_MAX = 8;
  private static final long RECORDS_AT_ONCE = 200_000;

  private final Surroundings around;
  private final PieceStore store;
  private final Fetcher fetcher;
  private final Supplier<Assignment> assignment;
  private final List<Long> underWay = new ArrayList<>();

  /** The next slice to look at; 0 before the first. */
  private long next;

  private int atOnce = 1;
  private boolean done;

  public Refill(
      Surroundings around, PieceStore store, Fetcher fetcher, Supplier<Assignment> assignment) {
    this.around = around;
    this.store = store;
    this.fetcher = fetcher;
    this.assignment = assignment;
  }

  /**
   * Takes one turn, and returns whether it is waiting for answers.
   *
   * @param neededFrom no search goes back further than this
   */
  public boolean tick(View view, long neededFrom) {
    if (done
        || !around.isCurrent(view)
        || !assignment.get().live().contains(around.peers().self())) {
      return false;
    }
    next = next != 0 ? next : Slices.of(view.rosterTime());
    if (store.hasBacklog() || Surroundings.isLate(view)) {
      return false;
    }
    long firstJoin =
        view.roster().stream().mapToLong(NodeState::joinedAt).min().orElse(Long.MAX_VALUE);
    long first = Slices.of(Math.max(neededFrom, firstJoin));
    for (; underWay.size() < atOnce && next >= first; next--) {
      int rank = assignment.get().holders(next).indexOf(around.peers().self());
      if (rank < Standing.COPIES) {
        underWay.add(next);
      }
    }
    underWay.removeIf(slice -> isComplete(slice, view));
    done = underWay.isEmpty() && next < first;
    return !done;
  }

  private boolean isComplete(long slice, View view) {
    if (!fetcher.fetchCopies(slice, view.roster())) {
      return false;
    }
    long records = store.index().of(slice).stream().mapToLong(it -> it.header().records()).sum();
    atOnce = (int) Math.max(1, Math.min(SLICES_AT_ONCE_MAX, RECORDS_AT_ONCE / (records + 1)));
    return true;
  }
}
