package io.causeline.engine.judge.budget;

import io.causeline.engine.host.Timing;
import java.util.function.LongSupplier;

/**
 * What one clause has lately cost its monitor. It may take any amount while the monitor keeps up.
 * Once the monitor falls behind, a clause that takes more than its share gives way, so that the
 * other rules stay checked. Threads share it, and may lose a little of what they add.
 *
 * <p>Work is counted in events looked at, and includes what questions cost other monitors. Time is
 * measured too, since the same work takes a hundred times as long on a cold or starved monitor.
 */
public final class Effort {
  /** The costly clauses divide this, which is about a tenth of a core. None gets over half. */
  private static final long WORK_PER_SECOND = 1_000_000;

  /** The part of a thread's time that one clause's searches and chains may take. */
  private static final double TIME_SHARE = 0.6;

  /**
   * Beyond this, that part grows with the rest of the judging. In a burst every clause takes
   * longer.
   */
  private static final double BUSY_CORES_A_SHARE = 0.8;

  /**
   * A clause that has lately begun so many chains gives way sooner, and at half the time. Its
   * reports have yet to be stored, which costs all monitors more than finding them did.
   */
  private static final int MANY_CHAINS = 40;

  /** A clause that only takes much time gives way at this lag, since most such delays pass. */
  private static final long LAG_MAX = Timing.PROMISE * 35 / 100;

  /** In a surge a clause gives way only if its searches take this part of all judging. */
  private static final double PART_IN_A_SURGE = 1.0 / 3;

  /** A clause that has given way gets this much less of both. */
  private static final int CUT = 6;

  /** A clause that takes less than this part of the whole is not counted as costly. */
  private static final int PART_THAT_COUNTS = 20;

  /** Each trigger adds this to the share, so that mere load makes no clause a costly one. */
  private static final long WORK_PER_TRIGGER = 200;

  /** Chains have an allowance of their own, and each that it admits adds this. */
  private static final long WORK_PER_CHAIN = 3_000;

  /** Lateness is seen only between turns, so no clause may add more than this to one. */
  private static final long WORK_PER_TURN_MAX = 24_000_000;

  /** One call that took longer was most likely paused. */
  private static final long CALL_MICROS_MAX = 100_000;

  /** What was spent counts for about this long. */
  private static final long REMEMBERED_MICROS = 2 * Timing.RETRY;

  /** A monitor that is this late is not trusted to catch up before the leader flags every rule. */
  private static final long LAG_DESPITE_GAIN = Timing.NODE_SILENT + Timing.RETRY / 2;

  /** For so long after a clause has given way, it must do so again unless there is ample time. */
  private static final long SUSPECTED_MICROS = 3 * Timing.PROMISE;

  /** A clause's own searches hold its monitor up once this part of their rounds come so late. */
  private static final double PART_OF_LATE_ROUNDS = 0.03;

  private final LongSupplier stopwatch;
  private final SearchCosts costs;
  private long work;
  private long micros;
  private long earned;
  private double chains;
  private int sharers = 2;
  private double threads = 1;

  /** 0 if it need not give way: time is simulated, or there is no other rule. */
  private long reviewedAt;

  private long judgedAtReview;
  private long sampledAt;
  private long judgedAtSample;

  /** Whether its chains or its work are too much, and not only the time that they take here. */
  private boolean isHeavy;

  private boolean losesGround;
  private long suspectedUntil;
  private double rounds;
  private double lateRounds;
  private boolean isShortOfTime;

  public Effort(LongSupplier stopwatch, SearchCosts costs) {
    this.costs = costs;
    this.stopwatch = stopwatch;
  }

  /** The time to give to {@link #spend}. */
  public long begin() {
    return stopwatch.getAsLong();
  }

  /** Returns the time that it counts, which is none for a trigger that took next to no work. */
  public long spend(long amount, long begunAt, boolean hasWaited) {
    work += amount;
    if (!hasWaited && amount <= WORK_PER_TRIGGER) {
      return 0;
    }
    long taken = Math.min(CALL_MICROS_MAX, stopwatch.getAsLong() - begunAt);
    micros += taken;
    costs.addMicros(taken);
    return taken;
  }

  public void addTrigger() {
    earned += WORK_PER_TRIGGER;
  }

  /** For triggers that took the short path, which costs next to nothing. */
  public void addQuickTriggers(int count) {
    earned += count * WORK_PER_TRIGGER;
    work += count;
  }

  public void addChain() {
    earned += WORK_PER_CHAIN;
    chains++;
  }

  public boolean isCostly() {
    return work > workShare(PART_THAT_COUNTS);
  }

  public boolean mayGiveWay() {
    return isShortOfTime;
  }

  /** Whether it must do without searches. The triggers that need none are still judged. */
  public boolean mustNotAsk() {
    return isShortOfTime && isOver(1);
  }

  /**
   * Whether it must give up a search that holds a key back at this time, however little it asks.
   */
  public boolean mustNotWait(long heldAt) {
    return isShortOfTime && isSuspected() && reviewedAt - heldAt > 2 * Timing.GIVING_WAY;
  }

  /** Notes that a search, which holds a key back at this time, needs yet another round. */
  public void waitsOn(long heldAt) {
    rounds++;
    lateRounds += reviewedAt - heldAt > LAG_MAX - Timing.QUICK_RETRY ? 1 : 0;
  }

  public boolean hasWaitedLong() {
    return lateRounds > Math.max(1, PART_OF_LATE_ROUNDS * rounds);
  }

  /** Whether its triggers must not even be looked at. */
  public boolean mustNotJudge() {
    return isShortOfTime
        ? isOver(2)
        : reviewedAt > 0 && work > 2 * workShare(sharers) + WORK_PER_TURN_MAX;
  }

  /** Whether triggers that were put off would only make the monitor late again. */
  public boolean mustNotRetry() {
    return isSuspected() && work > workShare(sharers);
  }

  /** In place of {@link #review}, while no other rule would gain. It is then checked late. */
  public void exempt() {
    reviewedAt = 0;
    suspectedUntil = 0;
    isShortOfTime = false;
  }

  /**
   * Call it before each turn.
   *
   * @param judged how far the monitor's partitions have all been judged
   * @param covered how far they have all vouched, which in a replay is further
   * @param costly how many of the monitor's clauses are
   * @param busyCores how many cores all judging has lately taken
   * @param isSurge whether a burst or a takeover would make the monitor late without this clause
   */
  public void review(
      long now, long judged, long covered, int costly, double busyCores, boolean isSurge) {
    double ofOthers = busyCores - (double) micros / REMEMBERED_MICROS;
    threads = Math.max(1, ofOthers / BUSY_CORES_A_SHARE);
    boolean gaveWay = mustNotAsk() || mustNotJudge();
    suspectedUntil = gaveWay ? now + SUSPECTED_MICROS : suspectedUntil;
    double kept = Math.exp((double) Math.min(0, reviewedAt - now) / REMEMBERED_MICROS);
    reviewedAt = now;
    sharers = Math.max(2, costly);
    earned = (long) ((double) earned * kept);
    work = Math.min((long) ((double) work * kept), 3 * workShare(sharers));
    micros = (long) ((double) micros * kept);
    // A clause that has given way begins few chains, however often it is broken.
    isHeavy =
        chains >= threads * MANY_CHAINS || (isSuspected() ? isHeavy : work > workShare(sharers));
    chains *= kept;
    rounds *= kept;
    lateRounds *= kept;
    measurePace(now, judged, covered);
    long lagMax = isHeavy ? Timing.GIVING_WAY : LAG_MAX;
    isShortOfTime =
        isSuspected() ? now - covered > lagMax * 3 / 4 : now - covered > lagMax && losesGround;
    isShortOfTime &= isSuspected() || isOver(1);
    boolean takesMuch = busyCores - ofOthers > PART_IN_A_SURGE * busyCores;
    isShortOfTime &= !isSurge || (takesMuch && now - covered > Timing.OVERLOADED);
  }

  /**
   * A takeover or a late node makes a monitor late too. Then it gains, and no clause is to blame.
   */
  private void measurePace(long now, long judged, long covered) {
    // Only a takeover sets it far back.
    boolean mayBeCause = isOver(0.5) && judged >= judgedAtReview - Timing.WELL_IN_TIME;
    if (!mayBeCause || now - sampledAt >= Timing.RETRY) {
      losesGround =
          mayBeCause
              && (judged - judgedAtSample <= now - sampledAt || now - covered > LAG_DESPITE_GAIN);
      sampledAt = now;
      judgedAtSample = judged;
    }
    judgedAtReview = judged;
  }

  private boolean isSuspected() {
    return reviewedAt < suspectedUntil;
  }

  private boolean isOver(double shares) {
    return work > shares * workShare(sharers) || micros > shares * timeShare();
  }

  private long workShare(int part) {
    return earned + WORK_PER_SECOND * REMEMBERED_MICROS / 1_000_000 / part / cut();
  }

  /** Of several clauses that take a little time each, none is to blame. */
  private long timeShare() {
    return (long) (threads * TIME_SHARE * REMEMBERED_MICROS) / (isHeavy ? 2 : 1) / cut();
  }

  private int cut() {
    return isSuspected() ? CUT : 1;
  }
}
