package io.causeline.engine.owner;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.judge.ClauseAllowances;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.protocol.Letters;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Measures how late a monitor is, once in each turn, and decides all that follows from that. As the
 * lag grows, late checking pauses, and then costly clauses give way. Beyond that, slices wait in
 * the log.
 *
 * <p>Lag counts from the time at which a slice could be sealed. Waiting for a node, for a slow
 * handler or for a few long searches is no lag, since doing less would not shorten it. See
 * journal/decisions/one-controller.md.
 */
final class Pacing {
  /** Late checking pauses at this lag, well before any clause gives way. */
  private static final long SPARE_TIME_LAG = Timing.RETRY;

  /** It goes on all the same if the lag has stayed under {@link Timing#GIVING_WAY} so long. */
  private static final long STEADY_FOR = Timing.NODE_SILENT;

  /** While slices are taken in time, no clause gives way before searches lag this far. */
  private static final long SEARCHES_LAG_MAX = Timing.PROMISE * 35 / 100;

  /** While answers take less than this, nothing queues, so doing less would speed no search up. */
  private static final long QUICK_ANSWER_MICROS = Timing.RETRY / 4;

  private static final int FEW_LONG_SEARCHES = 4;

  private static final int SLOW_ANSWERS_MAX = 100;
  private static final double BUSY_SHARE = 0.5;

  /** How many keys of late passes may wait for answers. */
  private static final int LATE_SEARCHES_MIN = 32;

  private static final int LATE_SEARCHES_MAX = 4_000;

  final StoredProgress stored;

  final Flood flood;
  final Surges surges = new Surges();

  private final boolean timeIsReal;
  private final LongSupplier stopwatch;
  private final Questions questions;
  private final Plan plan;
  private final ClauseAllowances limits;
  private long turnBegunAt;
  private long turnMicros;
  private double busyShare;
  private long lag;
  private long backlog;
  private long workedThrough;
  private long steadySince;
  private long gaveWayAt;
  private long checkedLateAt;
  private int lateSearches = LATE_SEARCHES_MIN;
  private long adjustedAt;
  private boolean hasTimeToSpare = true;

  private boolean hasBacklog;
  private boolean wasInTime;

  Pacing(
      EngineConfig config,
      Plan plan,
      ClauseAllowances limits,
      Questions questions,
      FetchedRoom fetched,
      Letters toKeys) {
    timeIsReal = config.timeIsReal;
    stopwatch = config.stopwatch;
    this.questions = questions;
    this.plan = plan;
    this.limits = limits;
    stored = new StoredProgress(toKeys);

    flood = new Flood(limits, fetched);
  }

  /** Call it before each turn. */
  void review(List<Partition> all, Situation situation) {
    flood.boundHeap();
    if (!timeIsReal) {
      return;
    }
    long now = situation.now();
    long present = situation.rosterTime();
    reviewLateness(all, present);
    // After a clause has given way, they are few only because of that.
    boolean searchesAreFew =
        now - gaveWayAt > Timing.PROMISE
            && all.stream()
                    .mapToInt(each -> each.pass.keysWaitingBefore(now - Timing.WELL_IN_TIME))
                    .sum()
                <= FEW_LONG_SEARCHES;
    boolean roundsAreQuick =
        questions.usualAnswerMicros() < QUICK_ANSWER_MICROS && !answersPileUp();
    stored.tell(all, searchesAreFew || roundsAreQuick, situation);

    long done = now;
    long covered = now;
    long taken = now;
    long inLedger = stored.through(situation);
    long allStored = inLedger;
    for (Partition partition : all) {
      Pass pass = partition.pass;
      long own =
          partition.sealableAt(searchesAreFew ? pass.moment.frontier() : pass.judgedThrough());
      done = Math.min(done, own);
      taken = Math.min(taken, partition.sealableAt(pass.moment.frontier()));
      covered = Math.min(covered, Math.max(partition.covered, own));
      allStored = Math.max(allStored, partition.sealableAt(inLedger));
    }
    lag = Math.max(0, present - done);
    backlog = Math.max(0, present - covered);
    workedThrough = Math.min(done, allStored);

    // Retries stop well before their questions would make the present give way.
    boolean hasSlack = roundsAreQuick && questions.usualAnswerMicros() < QUICK_ANSWER_MICROS / 2;
    flood.review(
        all,
        now,
        hasSlack ? taken : done,
        roundsAreQuick ? taken : done,
        inLedger == 0 ? now : allStored);
    boolean judgingIsSlow =
        measureBusyShare() > BUSY_SHARE || (lag > SPARE_TIME_LAG && searchesAreSlow(all));
    checkedLateAt = all.stream().anyMatch(this::isCheckingLate) ? now : checkedLateAt;
    // On a cold monitor each round of a search is slow, which delays verdicts but piles nothing up.
    boolean takesInTime = present - taken < Timing.WELL_IN_TIME;
    boolean keepsPace = takesInTime && lag < SEARCHES_LAG_MAX && now - gaveWayAt > Timing.PROMISE;
    boolean isSurge =
        surges.explainsLateness(hasBacklog, done, now) && now - gaveWayAt >= Timing.PROMISE;
    // No clause is to blame for waiting until slices are linked, or for a delay by late checking.
    boolean blamesClauses =
        judgingIsSlow && !keepsPace && now - checkedLateAt > Timing.AGENT_RESENDS;
    limits.reviewEfforts(
        plan.checks(),
        now,
        done,
        blamesClauses ? covered : now,
        isSurge,
        takesInTime && roundsAreQuick);

    gaveWayAt = mayGiveWay() ? now : gaveWayAt;
    reviewSpareTime(all, now, present - allStored);
  }

  /** A late pass that is paused still finishes the searches that it has begun. */
  private boolean isCheckingLate(Partition partition) {
    Pass late = partition.latePass;
    return late != null && (hasTimeToSpare || late.waitingKeys() > FEW_LONG_SEARCHES);
  }

  /** Call it after each turn. */
  void endTurn() {
    turnMicros = stopwatch.getAsLong() - turnBegunAt;
  }

  /** The part of about the last second that its turns have taken. */
  private double measureBusyShare() {
    long passed = stopwatch.getAsLong() - turnBegunAt;
    turnBegunAt += passed;
    if (passed > 0) {
      double kept = Math.exp((double) -passed / Timing.RETRY);
      busyShare = kept * busyShare + (1 - kept) * (double) turnMicros / (double) passed;
    }
    return busyShare;
  }

  private boolean searchesAreSlow(List<Partition> all) {
    // On a slow network keys wait long however little is asked.
    boolean waitsTell = questions.networkMicros() < Timing.RETRY / 2;
    return questions.slowAnswers() > 0
        || all.stream()
            .map(each -> each.pass)
            .anyMatch(
                pass ->
                    !pass.canTake()
                        || (waitsTell
                            && pass.keysWaitingBefore(pass.moment.frontier() - Timing.RETRY) > 0));
  }

  /** Late passes ask the same monitors as the present does, so they pause while any is behind. */
  private void reviewSpareTime(List<Partition> all, long now, long lagOfAll) {
    steadySince = lag < SPARE_TIME_LAG || lag > Timing.GIVING_WAY ? now : steadySince;
    boolean inTime = lag < (now - steadySince < STEADY_FOR ? SPARE_TIME_LAG : Timing.GIVING_WAY);
    long waiting =
        all.stream()
            .mapToLong(each -> each.latePass == null ? 0 : each.latePass.waitingKeys())
            .sum();
    // An idle ledger's time moves by a second at once, which makes a single turn look late.
    adjustLateSearches((inTime || wasInTime) && !answersPileUp(), waiting, now);
    wasInTime = inTime;
    hasTimeToSpare =
        inTime
            && waiting < lateSearches
            && !answersPileUp()
            && lagOfAll < Timing.AGENT_RESENDS + Timing.RETRY
            && flood.leavesRoomForLatePasses();
  }

  /** Their questions delay the present only a while after they are asked, so they grow slowly. */
  private void adjustLateSearches(boolean inTime, long waiting, long now) {
    if (now - adjustedAt >= Timing.QUICK_RETRY && (!inTime || waiting >= lateSearches)) {
      adjustedAt = now;
      lateSearches =
          inTime
              ? Math.min(LATE_SEARCHES_MAX, lateSearches * 5 / 4)
              : Math.max(LATE_SEARCHES_MIN, lateSearches / 2);
    }
  }

  private void reviewLateness(List<Partition> all, long present) {
    hasBacklog = false;
    for (Partition partition : all) {
      Lateness lateness = partition.lateness;
      Pass pass = partition.pass;
      lateness.review(present, partition.frontier());
      hasBacklog |= lateness.hasBacklog(partition.frontier());
      pass.isCatchingUp = lateness.isCatchingUp();
      pass.answersOverdueBefore =
          lateness.answersOverdueBefore(
              partition.covered, pass.moment.frontier(), pass.vouchingMargin());
    }
  }

  /** As {@link #lag}, but a replay of time that an earlier owner has judged does not count. */
  long backlog() {
    return backlog;
  }

  long lag() {
    return lag;
  }

  /** How far all monitors have done the work that they could do. */
  long workedThrough() {
    return workedThrough;
  }

  private boolean answersPileUp() {
    return questions.slowAnswers() > SLOW_ANSWERS_MAX;
  }

  /**
   * A monitor that is behind has many slices at hand. Their questions would make the open ones time
   * out, which gives suspects, whose chains take more questions still.
   */
  boolean holdsSlicesBack() {
    return flood.holdsSlicesBack() || (hasBacklog && answersPileUp());
  }

  boolean hasTimeToSpare() {
    return hasTimeToSpare;
  }

  /** Whether some clause may give way in this turn. */
  boolean mayGiveWay() {
    return flood.mayGiveWay() || limits.mayGiveWay();
  }
}
