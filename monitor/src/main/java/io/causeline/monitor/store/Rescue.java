package io.causeline.monitor.store;

import io.causeline.engine.host.Rescued;
import io.causeline.engine.host.Timing;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.LogState;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.NodeMarks;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.placement.Assignment;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Fetches the unchecked slices whose three holders are all running out of room, if this log has
 * more. Logs that fill alike fetch nothing. The thread that writes the store calls it. See
 * journal/decisions/room-for-a-backlog.md.
 */
public final class Rescue {
  /** A rescuer needs so many percent more room than each holder. */
  private static final int MARGIN_PERCENT = 10;

  private static final int RESCUERS = 2;
  private static final int SLICES_AT_ONCE = 8;

  private final Surroundings around;
  private final PieceStore store;
  private final Fetcher fetcher;
  private final NodeMarks marks;
  private final Supplier<Assignment> assignment;
  private final List<Long> underWay = new ArrayList<>();

  /** Those that are not yet checked. */
  private final NavigableSet<Long> done = new TreeSet<>();

  private long next;
  private long roundBegunAt;
  private volatile long first;
  private volatile long last;

  public Rescue(
      Surroundings around,
      PieceStore store,
      Fetcher fetcher,
      NodeMarks marks,
      Supplier<Assignment> assignment) {
    this.marks = marks;
    this.around = around;
    this.store = store;
    this.fetcher = fetcher;
    this.assignment = assignment;
  }

  /** Any thread may ask. */
  public LogState logState() {
    return new LogState(store.firstSlice(), store.backlogPercent(), first, last);
  }

  /** What this monitor and the live ones have rescued. Any thread may ask. */
  public List<Rescued> ofAll() {
    List<Rescued> all = new ArrayList<>();
    all.add(new Rescued(around.peers().self(), first, last));
    for (Peers.Peer peer : around.peers().live()) {
      LogState log = peer.latest().log();
      all.add(new Rescued(peer.name(), log.firstRescued(), log.lastRescued()));
    }
    all.removeIf(it -> it.first() == 0);
    return all;
  }

  /** Takes one turn, and returns whether it is waiting for answers. */
  public boolean tick(View view) {
    long checked = Slices.of(view.overallCheckedThrough() - Segments.REPLAYED_MICROS);
    done.headSet(checked).clear();
    if (first != 0 && store.hasExpired(last)) {
      first = 0;
      last = 0;
    }
    Map<String, Integer> percents = new HashMap<>();
    around
        .peers()
        .live()
        .forEach(it -> percents.put(it.name(), it.latest().log().backlogPercent()));
    percents.put(around.peers().self(), store.backlogPercent());
    long tight = percents.values().stream().filter(it -> it >= PieceStore.TIGHT_PERCENT).count();
    if (tight < MonitorState.COPIES) {
      underWay.clear();
      next = 0;
      return false;
    } else if (!around.isLatest(view) || store.hasBacklog()) {
      return !underWay.isEmpty();
    }
    // Later slices may still have pieces on their way, but a slow node must not hold up the rest.
    long sent = marks.allSentThrough(view, view.rosterTime());
    long newest = Slices.endedBy(Math.max(sent, view.rosterTime() - Timing.NODE_SILENT));
    if (next > newest - SLICES_AT_ONCE && view.rosterTime() - roundBegunAt > Timing.NODE_SILENT) {
      // Other logs may have filled since, which have other slices.
      roundBegunAt = view.rosterTime();
      next = 0;
    }
    underWay.removeIf(slice -> slice < checked || !isOwnTask(slice, percents));
    next = Math.max(next, Math.max(checked, store.firstKept()));
    for (; underWay.size() < SLICES_AT_ONCE && next <= newest; next++) {
      if (!done.contains(next) && !underWay.contains(next) && isOwnTask(next, percents)) {
        underWay.add(next);
      }
    }
    underWay.removeIf(slice -> fetch(slice, view));
    return !underWay.isEmpty() || next <= newest;
  }

  private boolean isOwnTask(long slice, Map<String, Integer> percents) {
    List<String> order = assignment.get().holders(slice);
    int least =
        order.stream()
            .limit(MonitorState.COPIES)
            .mapToInt(it -> percents.getOrDefault(it, 100))
            .min()
            .orElse(0);
    return least >= PieceStore.TIGHT_PERCENT
        && order.stream()
            .filter(it -> percents.getOrDefault(it, 100) < least - MARGIN_PERCENT)
            .limit(RESCUERS)
            .anyMatch(around.peers().self()::equals);
  }

  /** Returns whether the others have no more of it. */
  private boolean fetch(long slice, View view) {
    if (!fetcher.fetchOthersCopies(slice, Refill.nodesOf(slice, view))) {
      return false;
    }
    done.add(slice);
    if (!store.index().of(slice).isEmpty() || store.hasShelved(slice)) {
      last = Math.max(last, slice);
      first = first == 0 ? slice : Math.min(first, slice);
    }
    return true;
  }
}
