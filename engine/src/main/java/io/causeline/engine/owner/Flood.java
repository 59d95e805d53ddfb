package io.causeline.engine.owner;

import io.causeline.engine.host.ChainSize;
import io.causeline.engine.host.Timing;
import io.causeline.engine.judge.ClauseAllowances;
import io.causeline.engine.order.Graph;
import java.util.List;
import java.util.function.Predicate;

/**
 * The rule for a flood of violations. A monitor begins no more chains than it can soon store, and
 * until then lets the slices wait. Once that has made it late, the flooding clauses give way. What
 * they have put off is judged again when it is well in time.
 */
final class Flood {
  /** Progress usually takes up to this long to reach the ledger. */
  private static final long STORING_MICROS = Timing.RETRY;

  /** A flood counts as over only after this long. */
  private static final long REMEMBERED_MICROS = Timing.PROMISE;

  /** A slice is taken whole, however many violations it holds. */
  private static final int CHAINS_BEYOND_ROOM = 1_000;

  /** A flood's verdicts take fewer rounds, so a longer search is most likely of another rule. */
  private static final int FEW_ROUNDS = 4;

  private final ClauseAllowances limits;
  private final FetchedRoom fetched;
  private long room = Integer.MAX_VALUE;
  private long free = room;
  private long floodedUntil;

  /** Whether the present flood has made it late, and so may hold back no slice again. */
  private boolean wary;

  private boolean hasTime = true;
  private boolean holdsBack;
  private boolean flooding;

  Flood(ClauseAllowances limits, FetchedRoom fetched) {
    this.fetched = fetched;
    this.limits = limits;
  }

  void storeHasRoomFor(int reports) {
    room = reports;
  }

  /**
   * Call it before each turn.
   *
   * @param doneForRetries how far this monitor has come, as that counts for what was put off
   * @param done the same for the present. Searches that fewer chains would not speed up are left
   *     out
   * @param stored how far all monitors are in the ledger
   */
  void review(List<Partition> all, long now, long doneForRetries, long done, long stored) {
    long judged = now;
    for (Partition partition : all) {
      judged = Math.min(judged, partition.pass.judgedThrough());
    }
    // The leader's gap goes by the ledger, where any monitor's progress waits behind the reports.
    long lag = Math.max(now - done, now - stored - STORING_MICROS);
    boolean wellInTime = lag <= Timing.WELL_IN_TIME;
    flooding = limits.isAnyFlooding(judged);
    floodedUntil = flooding || room <= 0 ? now + REMEMBERED_MICROS : floodedUntil;
    boolean flooded = now < floodedUntil;
    // At other times few of the keys that wait will have a report.
    free =
        flooded
            ? room - waiting(all, graph -> graph.isForChain || graph.rounds() < FEW_ROUNDS)
            : room;
    wary = flooded && (wary || lag > Timing.GIVING_WAY);
    hasTime = wary ? wellInTime && free > 0 : lag <= Timing.GIVING_WAY;
    limits.allowSpareChains(hasTime ? Math.max(0, free) + CHAINS_BEYOND_ROOM : 0);
    boolean mayRetry = wellInTime && now - doneForRetries <= Timing.WELL_IN_TIME;
    limits.allowRetries(
        !mayRetry ? 0 : flooded ? free : room - waiting(all, graph -> graph.isForChain));
    holdsBack = flooding && hasTime && free < 0;
  }

  private static long waiting(List<Partition> all, Predicate<Graph> counts) {
    long keys = 0;
    for (Pass pass : Partition.allPasses(all)) {
      for (Waiting key : pass.waiting()) {
        keys += counts.test(key.graph) ? 1 : 0;
      }
    }
    return keys;
  }

  /** Call it before each turn, also where time is simulated. */
  void boundHeap() {
    long beyondRoom = Math.max(0, -room) * ChainSize.EVENTS_USUAL * ChainSize.EVENT_BYTES;
    limits.searchRoom.beginTurn(fetched.bound());
    limits.chainRoom.beginTurn(fetched.bytesForChains() - beyondRoom);
  }

  boolean isRecent(long now) {
    return now < floodedUntil;
  }

  boolean mayGiveWay() {
    return flooding && !hasTime;
  }

  boolean holdsSlicesBack() {
    return holdsBack;
  }

  /** A late pass has no allowance, so only this keeps its reports from holding up the present's. */
  boolean leavesRoomForLatePasses() {
    return free > 0 && (hasTime || !wary);
  }
}
