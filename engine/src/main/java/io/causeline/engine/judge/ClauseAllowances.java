package io.causeline.engine.judge;

import io.causeline.engine.gap.Budget;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.Timing;
import io.causeline.engine.judge.budget.ChainRoom;
import io.causeline.engine.judge.budget.Effort;
import io.causeline.engine.judge.budget.ElementWork;
import io.causeline.engine.judge.budget.SearchCosts;
import io.causeline.engine.judge.budget.SearchRoom;
import io.causeline.engine.judge.partition.JudgedPartition;
import io.causeline.engine.plan.Check;
import io.causeline.wire.Keys;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What each clause may say on one monitor. Threads share these, and may overspend them a little.
 */
public final class ClauseAllowances {
  /**
   * A clause keeps this part of its allowance for chains even while the monitor is short of time.
   */
  private static final int ASSURED_PART = 40;

  /** However short its chain, a report costs every monitor and reader as much as so many events. */
  private static final int EVENTS_CHARGED_MIN = 50;

  /** The heavier a flood, the fewer of its reports are made, so that readers soon reach its gap. */
  private static final int REFUSAL_CHARGE = 5;

  /** Searches are given up for so long after a flood. Then they must show whether it goes on. */
  private static final long FLOOD_ASSUMED_MICROS = Timing.PROMISE / 2;

  /** An allowance can bear the violations of so long a time at once. */
  private static final long APART_MICROS = 3 * Timing.RETRY;

  /** A clause's suspects get this part of the rate of its reports, in time that is to spare. */
  private static final int SUSPECTS_PART = 5;

  /** A loss gives most of its suspects at once, so this many seconds' worth may be made at once. */
  private static final int SUSPECTS_SECONDS = 30;

  private final int chainEventsPerSecond;
  final BiPredicate<String, String> reportGetsChain;
  final BiPredicate<String, String> suspectGetsChain;
  private final LongSupplier stopwatch;

  /** As {@link EngineConfig#busyKeyEvents}. */
  final int busyKeyEvents;

  /** As {@link EngineConfig#judgesQuickly}. */
  final boolean judgesQuickly;

  /** A trigger that a flood has put off is kept so long. Its records must still be at hand. */
  final long postponedMicrosMax;

  /** How many ended histories one partition may remember. Each takes about 16 bytes of heap. */
  final int endedHistoriesMax;

  public final SearchRoom searchRoom;

  public final WitnessMisses misses;

  /**
   * How long the threads have been judging, in all. As in a clause's own time, waiting for a core
   * counts, or busy cores would make the clause look costly beside the rest.
   */
  public final LongAdder busyMicros = new LongAdder();

  private final AtomicLong retries = new AtomicLong(Long.MAX_VALUE);
  private final AtomicLong spareChains = new AtomicLong(Long.MAX_VALUE);
  private final Map<Integer, OfClause> byCheck = new ConcurrentHashMap<>();

  final ElementWork elementWork = new ElementWork();
  public final ChainRoom chainRoom = new ChainRoom();

  /** Keys that gaps may name. Past it, a gap names only their key ranges. */
  final Budget keys = new Budget(10_000, 15);

  /** How many monitors with as many partitions as this one would hold them all. */
  private volatile double shares = 1;

  /** A suspect's key keeps its row for longer, which must not push an open match out. */
  public boolean hasRoomForSuspects = true;

  private boolean mayGiveWay;
  private long measuredAt;
  private long measuredMicros;
  private double busyCores;

  /**
   * One clause's allowances.
   *
   * @param reports a rule that is broken all the time must not crowd out the others
   * @param suspects these get less, since a loss makes suspects of many correct flows
   * @param alikeKeys triggers whose keys are listed although {@link Check#losesAllKeysAlike}
   * @param absences proofs that a loss cannot have held an event
   * @param awaitedNames triggers that a {@link NameWait} begins to keep
   */
  record OfClause(
      Reports reports,
      Suspects suspects,
      Budget alikeKeys,
      Budget absences,
      Budget awaitedNames,
      Effort effort,
      Effort lateEffort,
      SearchCosts costs) {

    /** A late pass fills all spare time, which must not count against the present. */
    Effort effortIn(JudgedPartition scope) {
      return scope.isLate ? lateEffort : effort;
    }
  }

  /** An allowance for chains, which is far larger while there is time to spare. */
  interface Chains {
    /** Whether a chain may be begun. It is charged at once, since fetching it takes a while. */
    boolean admit(JudgedPartition scope, long now);

    /** Charges what a chain has beyond the least. */
    void made(JudgedPartition scope, int events, long now);
  }

  private long charge(int events) {
    return Math.round(events * shares);
  }

  /** Beyond the assured ones, they take their turn with the triggers that were put off. */
  final class Suspects implements Chains {
    private final Budget assured = assuredBudget();
    private final Budget spare =
        new Budget(Math.max(1, chainEventsPerSecond / SUSPECTS_PART), SUSPECTS_SECONDS);

    @Override
    public boolean admit(JudgedPartition scope, long now) {
      boolean admitted =
          !assured.isSpent(now)
              || (hasRoomForSuspects
                  && !spare.isSpent(now)
                  && (scope.isLate || retries.decrementAndGet() >= 0));
      spend(admitted ? EVENTS_CHARGED_MIN : 0, now);
      return admitted;
    }

    @Override
    public void made(JudgedPartition scope, int events, long now) {
      spend(Math.max(0, events - EVENTS_CHARGED_MIN), now);
    }

    private void spend(int events, long now) {
      assured.overspend(charge(events), now);
      spare.spend(charge(events), now);
    }
  }

  /** A late pass goes on only while there is time to spare, so its reports need no limit. */
  final class Reports implements Chains {
    private final Budget assured = assuredBudget();
    private final Budget spare = new Budget(chainEventsPerSecond, 3);

    /** As {@link #assured}, but it counts no search, since that may end in no violation. */
    private final Budget found = assuredBudget();

    private long floodsUntil;
    private long latest;
    private @Nullable Reports ofEarlierTime;

    /**
     * The allowance for a time of the run. Partitions that are far behind the others have their
     * own, or all the violations of their backlog would count as those of one moment.
     */
    Reports at(long time) {
      latest = Math.max(latest, time);
      if (time >= latest - APART_MICROS) {
        return this;
      }
      Reports earlier = ofEarlierTime == null ? new Reports() : ofEarlierTime;
      ofEarlierTime = earlier;
      return earlier;
    }

    @Override
    public boolean admit(JudgedPartition scope, long now) {
      if (scope.isLate) {
        return true;
      }
      found.overspend(charge(EVENTS_CHARGED_MIN), now);
      noteFlood(now);
      return admitSearch(now);
    }

    private void noteFlood(long now) {
      if (found.isSpent(now)) {
        floodsUntil = Math.max(floodsUntil, now + FLOOD_ASSUMED_MICROS);
      }
    }

    /** In a flood, a search is charged as the chain to which it most likely leads. */
    boolean admitSearch(long now) {
      boolean admitted = !(hasTimeToSpare() ? spare : assured).isSpent(now);
      spareChains.addAndGet(admitted ? -1 : 0);
      long charge = charge(admitted ? EVENTS_CHARGED_MIN : REFUSAL_CHARGE);
      assured.overspend(charge, now);
      spare.overspend(charge, now);
      return admitted;
    }

    @Override
    public void made(JudgedPartition scope, int events, long now) {
      if (scope.isLate) {
        return;
      }
      long charge = charge(Math.max(0, events - EVENTS_CHARGED_MIN));
      spare.spend(charge, now);
      found.overspend(charge, now);
      noteFlood(now);
      if (hasTimeToSpare()) {
        assured.overspend(charge, now);
      } else {
        assured.spend(charge, now);
      }
    }
  }

  final ObjLongConsumer<String> onUnchecked;

  public ClauseAllowances(EngineConfig config) {
    busyKeyEvents = config.busyKeyEvents;
    misses = new WitnessMisses(config.missesTolerated);
    judgesQuickly = config.judgesQuickly;
    onUnchecked = config.onUnchecked;
    stopwatch = config.stopwatch;
    searchRoom = new SearchRoom(config.chainBytesMax);
    endedHistoriesMax = (int) Math.max(10_000, Math.min(1 << 26, config.sliceBytes / 512));
    postponedMicrosMax = config.searchMicros * 3 / 4;
    chainEventsPerSecond = config.chainEventsPerSecond;
    reportGetsChain = config.reportGetsChain;
    suspectGetsChain = config.suspectGetsChain;
  }

  private Budget assuredBudget() {
    return new Budget(Math.max(1, chainEventsPerSecond / ASSURED_PART), 3);
  }

  /** Reports are limited for the whole cluster, since one ledger stores them all. */
  public void holds(int partitions) {
    shares = (double) Keys.PARTITIONS / Math.max(1, partitions);
  }

  /** Says how many chains there is time to spare for in this turn. */
  public void allowSpareChains(long chains) {
    spareChains.set(chains);
  }

  private boolean hasTimeToSpare() {
    return spareChains.get() > 0;
  }

  /**
   * As {@link Effort#review}, for each of these clauses.
   *
   * @param nothingQueues slices and answers come promptly, so a clause delays only its own keys
   */
  public void reviewEfforts(
      List<Check> checks,
      long now,
      long judged,
      long covered,
      boolean isSurge,
      boolean nothingQueues) {
    int costly = 0;
    boolean severalRules = false;
    for (Check check : checks) {
      costly += of(check).effort.isCostly() ? 1 : 0;
      severalRules = severalRules || !check.rule.name().equals(checks.get(0).rule.name());
    }
    mayGiveWay = false;
    measureBusyCores(now);
    elementWork.review(now, judged);
    for (Check check : checks) {
      OfClause clause = of(check);
      if (severalRules) {
        boolean isBlameless = nothingQueues && !clause.effort.hasWaitedLong();
        clause.effort.review(now, judged, isBlameless ? now : covered, costly, busyCores, isSurge);
        // A late pass pauses when time is short, so only the limit for one turn applies to it.
        clause.lateEffort.review(now, now, now, costly, 1, false);
      } else {
        clause.effort.exempt();
        clause.lateEffort.exempt();
      }
      mayGiveWay |= clause.effort.mayGiveWay();
    }
  }

  private void measureBusyCores(long now) {
    if (now - measuredAt >= Timing.RETRY) {
      long micros = busyMicros.sum();
      busyCores = (double) (micros - measuredMicros) / (double) (now - measuredAt);
      measuredAt = now;
      measuredMicros = micros;
    }
  }

  /** Whether a costly clause may give way until the next review. */
  public boolean mayGiveWay() {
    return mayGiveWay;
  }

  /** Says how many triggers that were put off may be judged again in this turn. */
  public void allowRetries(long triggers) {
    retries.set(triggers);
  }

  boolean takeRetry(Check check, JudgedPartition scope, long now) {
    return retries.get() > 0
        && !of(check).reports.spare.isSpent(now)
        && !of(check).effortIn(scope).mustNotRetry()
        && retries.decrementAndGet() >= 0;
  }

  /** Whether some clause is broken more often than its assured allowance covers. */
  public boolean isAnyFlooding(long now) {
    for (OfClause clause : byCheck.values()) {
      if (clause.reports.assured.isSpent(now) || clause.reports.at(now).assured.isSpent(now)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a clause would get no chain for want of time, so that its searches would be in vain.
   */
  boolean mustGiveWay(Check check, JudgedPartition scope, long now) {
    if (hasTimeToSpare() || scope.isLate) {
      return false;
    }
    Reports reports = of(check).reports.at(now);
    return now < reports.floodsUntil && reports.assured.isSpent(now);
  }

  public SearchCosts searchCosts(Check check) {
    return of(check).costs;
  }

  OfClause of(Check check) {
    return byCheck.computeIfAbsent(check.index, unused -> ofNewClause());
  }

  private OfClause ofNewClause() {
    var costs = new SearchCosts();
    return new OfClause(
        new Reports(),
        new Suspects(),
        new Budget(25, 4),
        new Budget(500, 10),
        new Budget(5, 400),
        new Effort(stopwatch, costs),
        new Effort(() -> 0, costs),
        costs);
  }

  /** For a check whose index another may get. */
  public void forget(Check check) {
    byCheck.remove(check.index);
  }
}
