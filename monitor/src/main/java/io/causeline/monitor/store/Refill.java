package io.causeline.monitor.store;

import io.causeline.engine.host.Timing;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.NodeMarks;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.placement.Assignment;
import io.causeline.report.NodeState;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets the pieces that this monitor should hold of the times when it was away, newest first. Its
 * disk may have been lost, and then they have one copy too few for as long as a search can need
 * them. The thread that writes the store calls it, so a slow disk slows it too.
 */
public final class Refill {
  private static final int SLICES_AT_ONCE_MAX = 8;
  private static final long RECORDS_AT_ONCE = 200_000;

  private final Surroundings around;
  private final PieceStore store;
  private final Fetcher fetcher;
  private final Supplier<Assignment> assignment;

  /** Whether checking, if it is late, only waits. */
  private final BooleanSupplier keepsUp;

  private final List<Long> underWay = new ArrayList<>();

  /** The monitors that could be asked throughout the latest round. */
  private final Set<String> asked = new HashSet<>();

  private final Set<String> everStoring = new HashSet<>();

  /** The slices of which it may lack pieces, and the next of them to look at. */
  private long first;

  private long last;
  private long next;

  /** When it was last seen to take its pieces, on the monotonic clock and in the ledger. */
  private @Nullable Long presentAt;

  private long presentIn;
  private int atOnce = 1;
  private volatile boolean done;

  public Refill(
      Surroundings around,
      PieceStore store,
      Fetcher fetcher,
      Supplier<Assignment> assignment,
      BooleanSupplier keepsUp) {
    this.keepsUp = keepsUp;
    this.around = around;
    this.store = store;
    this.fetcher = fetcher;
    this.assignment = assignment;
  }

  /** Whether no live monitor has a piece that this one should have and lacks. For any thread. */
  public boolean isDone() {
    return done;
  }

  /**
   * Takes one turn, and returns whether it is waiting for answers.
   *
   * @param neededFrom no search goes back further than this
   */
  public boolean tick(View view, long neededFrom) {
    String self = around.peers().self();
    List<String> storing = assignment.get().holders(0);
    if (!around.isCurrent(view) || !storing.contains(self)) {
      return false;
    }
    notePresence(Slices.of(view.rosterTime()));
    everStoring.addAll(storing);
    if (everStoring.removeIf(monitor -> !assignment.get().keepsCopies(monitor))) {
      // Its share of every slice is now the others'.
      first = 0;
      last = presentIn;
      asked.clear();
    }
    if (!asked.containsAll(storing)) {
      asked.addAll(storing);
      next = last;
      done = false;
    }
    if (done) {
      return false;
    }
    asked.retainAll(storing);
    if (store.hasBacklog()
        || (Surroundings.isLate(view) && !keepsUp.getAsBoolean())
        || !assignment.get().live().contains(self)) {
      return false;
    }
    long oldest = Math.max(first, Slices.of(neededFrom));
    for (; underWay.size() < atOnce && next >= oldest; next--) {
      if (assignment.get().holders(next).indexOf(self) < MonitorState.COPIES
          && !nodesOf(next, view).isEmpty()) {
        underWay.add(next);
      }
    }
    underWay.removeIf(slice -> isComplete(slice, view));
    done = underWay.isEmpty() && next < oldest;
    return !done;
  }

  /**
   * While it was paused or cut off, its pieces went to monitors that would not fetch them again.
   */
  private void notePresence(long present) {
    long now = around.monotonic().getAsLong();
    if (presentAt == null || !around.peers().inTouchFor(now - presentAt)) {
      first = done ? presentIn - Slices.of(Timing.AGENT_RESENDS) : first;
      last = present;
      asked.clear();
    }
    presentAt = now;
    presentIn = present;
  }

  static List<NodeState> nodesOf(long slice, View view) {
    return view.roster().stream()
        .filter(node -> node.joinedAt() <= Slices.lastMicro(slice))
        .filter(node -> !NodeMarks.hasEnded(node) || node.since() + 1 >= Slices.firstMicro(slice))
        .toList();
  }

  private boolean isComplete(long slice, View view) {
    if (!fetcher.fetchCopies(slice, nodesOf(slice, view))) {
      return false;
    }
    long records = store.index().of(slice).stream().mapToLong(it -> it.header().records()).sum();
    atOnce = (int) Math.max(1, Math.min(SLICES_AT_ONCE_MAX, RECORDS_AT_ONCE / (records + 1)));
    return true;
  }
}
