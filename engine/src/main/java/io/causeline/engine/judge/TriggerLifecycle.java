package io.causeline.engine.judge;

import io.causeline.engine.gap.Unchecked;
import io.causeline.engine.host.ChainSize;
import io.causeline.engine.host.Timing;
import io.causeline.engine.judge.budget.Effort;
import io.causeline.engine.judge.budget.TriggerBudget;
import io.causeline.engine.judge.partition.Counts;
import io.causeline.engine.judge.partition.Output;
import io.causeline.engine.judge.partition.TriggerState;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.loss.Loss;
import io.causeline.engine.order.NotYet;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.FiledTrigger;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.state.KeptSuspects;
import io.causeline.engine.state.Notes;
import io.causeline.engine.state.Row;
import io.causeline.engine.state.ShownSuspects;
import io.causeline.report.Report;
import io.causeline.report.ViolatedTrigger;
import io.causeline.rules.Relation;
import io.causeline.wire.Keys;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes one trigger through its verdicts and says what they call for. A trigger leaves its key only
 * as held, as reported, or under a gap. A question may interrupt this at any point, and it is then
 * run again, so everything that is said is marked in the trigger's state or in its notes.
 */
final class TriggerLifecycle {
  /** In place of a due time: the trigger is done with. */
  static final long DONE = -1;

  private static final int WORK_PER_TRIAL = 4;

  /**
   * A loss that touches all of a clause's triggers for no longer than this still lists their keys.
   */
  private static final long BRIEF_LOSS_MICROS = Timing.NODE_SILENT + Timing.PROMISE;

  final Judge judge;
  final OutcomeWait outcomes;

  private final Key key;
  private final Row row;
  private final ClauseAllowances limits;
  private final Trials trials;
  private final RelationCounter counter;
  private final Evidence evidence;
  private final Postponements postponements;
  private final NameWait names;
  private final Suspicion suspicion;

  /**
   * The trigger's partners whose suspects an earlier pass has shown. A pair has one id for all its
   * sets of values, so a second suspect would replace the first, which has the surest values.
   */
  private final IntArrayList partnersShown = new IntArrayList();

  private final Ruling ruling = new Ruling();

  /** When the run settled what is being said of the trigger. Its count goes under this time. */
  private long settledAt;

  /** Whether the trigger has a violation or a suspect that got no chain for want of time. */
  private boolean refused;

  TriggerLifecycle(Key key, ClauseAllowances limits) {
    this.key = key;
    this.limits = limits;
    row = key.row;
    postponements = new Postponements(key, limits);
    names = new NameWait(key, limits);
    outcomes = new OutcomeWait(key);
    Orders orders = new Orders(key, true);
    StepWindow stepWindow = new StepWindow(key, orders);
    Absence absence = new Absence(key, orders, limits);
    trials = new Trials(key, orders, absence);
    suspicion = new Suspicion(key, stepWindow);

    counter = new RelationCounter(key, orders, stepWindow, outcomes, absence);
    judge = new Judge(key, orders, counter, stepWindow, absence);
    evidence = new Evidence(key, orders, new Ways(key, orders), absence);
  }

  /**
   * Judges a trigger, and returns when to do so again, or {@link #DONE}.
   *
   * @param woken its actor may have stepped, so it is no longer watched
   */
  long advance(Check check, int use, boolean woken) {
    if (postponements.holds(check, use)) {
      return postponements.postpone(check, use);
    } else if (names.holds(check, use)) {
      return names.keep(check, use);
    }
    long frontier = key.moment.frontier();
    Effort effort = limits.of(check).effortIn(key.scope);
    TriggerState state = TriggerState.of(row.use(use));
    if (state == TriggerState.NEW && !key.hasWaited) {
      effort.addTrigger();
    }
    // No gap could say that a report lacks the matches that it should have gained.
    boolean mayGiveWay = !state.isReported() || !check.clause.needsMatch();
    long bytesBefore = key.expectedBytes();
    boolean isFull =
        limits.searchRoom.isFull(bytesBefore, key.hasWaited)
            || limits.searchRoom.isCrowded(key.addedBytes());
    if (mayGiveWay && (isFull || effort.mustNotJudge())) {
      return giveWay(check, use, Doubt.COSTLY);
    }
    refused = false;
    boolean floods =
        limits.mustGiveWay(check, key.scope, frontier) && !key.hasWaited && !state.isReported();
    long workBefore = work();
    int askedBefore = key.questions();
    long begunAt = effort.begin();
    key.budget.begin(limits.elementWork.left());
    try {
      return judgeTrials(check, use, woken);
    } catch (NotYet question) {
      boolean waitsOn = key.hasWaited && !key.scope.isLate;
      if (waitsOn) {
        effort.waitsOn(key.moment.previousFrontier());
      }
      if (floods && !limits.of(check).reports().at(frontier).admitSearch(frontier)) {
        return giveWay(check, use, Doubt.FLOOD);
      } else if (mayGiveWay
          && (key.graph().isCrowdedOut
              || effort.mustNotAsk()
              || (waitsOn && effort.mustNotWait(frontier)))) {
        return giveWay(check, use, Doubt.COSTLY);
      }
      limits.searchCosts(check).addQuestions(key.questions() - askedBefore);
      throw question;
    } catch (TriggerBudget.Exceeded over) {
      return over.mayPass ? giveWay(check, use, Doubt.COSTLY) : abandon(check, use, Doubt.BUDGET);
    } finally {
      limits.elementWork.spend(key.budget.end());
      limits.searchRoom.take(key.expectedBytes() - bytesBefore);
      key.scope.searchMicros += effort.spend(work() - workBefore, begunAt, key.hasWaited);
    }
  }

  /** All that this thread has done for the key at hand, also in searches that now wait. */
  private long work() {
    return trials.work + counter.work + key.work();
  }

  private long giveWay(Check check, int use, Doubt doubt) {
    abandon(check, use, doubt);
    return isReportedInFull(check, use) ? DONE : postponements.postpone(check, use);
  }

  private long judgeTrials(Check check, int use, boolean woken) {
    long frontier = key.moment.frontier();
    long clock = row.clock(row.cellOf(use));
    if (key.scope.isOutOfWork(check, frontier)) {
      return abandon(check, use, Doubt.BUDGET);
    } else if (!check.earlier.isEmpty()
        && TriggerState.of(row.use(use)) == TriggerState.NEW
        && frontier < sequenceIsKnownAt(clock)) {
      // Only a new one may wait. The error can grow later, and an open one would miss the news.
      return sequenceIsKnownAt(clock);
    }
    long workBefore = trials.work + counter.work;
    outcomes.begin(check, use);
    partnersShown.clear();
    List<Trial> all = trials.of(check, use);
    Doubt mayHaveMore = trials.doubt;
    boolean isTrigger = !all.isEmpty();
    if (!check.earlier.isEmpty()) {
      addSequencesThatLossesHide(all);
    }

    long due = DONE;
    boolean unmatched = true;
    boolean watches = false;
    boolean owesCount = false;
    boolean lacksName = false;
    long lastSettledAt = clock;
    NotYet asked = null;
    for (int at = 0; at < all.size(); at++) {
      Trial trial = all.get(at);
      key.spend(WORK_PER_TRIAL);
      key.budget.requireTime();
      trial.watched = !woken && row.useIs(use, Use.WATCHING);
      long next;
      try {
        judge.judge(trial, ruling);
        settledAt =
            ruling.closed ? Math.max(clock, Math.min(frontier, ruling.settledAt)) : frontier;
        lastSettledAt = Math.max(lastSettledAt, settledAt);
        next = act(trial);
      } catch (NotYet question) {
        // The other sets of values go on, so that their searches share their rounds.
        asked = question;
        continue;
      }
      lacksName |= ruling.verdict == Ruling.Verdict.IN_DOUBT && ruling.doubt == Doubt.UNKNOWN_CLASS;
      due = next == DONE ? due : due == DONE ? next : Math.min(due, next);
      // A pair that has been reported, or left in doubt, need not be looked at again.
      unmatched &= ruling.unmatched || check.relation == Relation.CONCURRENT_WITH;
      // One that watches is not judged again before its window's own end.
      watches |=
          ruling.steps != null
              && ruling.steps.doubt() != Doubt.UNDECIDED
              && suspicion.keptUntil(trial, ruling) == 0;
      owesCount |= ruling.steps == null ? next != DONE : ruling.steps.doubt() == Doubt.UNDECIDED;
      if (ruling.steps != null && ruling.steps.undecided() == Doubt.UNDECIDED && next != DONE) {
        outcomes.lookAgain();
      }
    }
    if (asked != null) {
      throw asked;
    }
    settledAt = lastSettledAt;
    // An open trigger is passed over until there is news, so no question may interrupt after this.
    if (isTrigger && outcomes.ofTrigger == null) {
      change(check, use, TriggerState.Change.CONFIRMED);
    }
    // Without the undecided start or end, its history would hold more events.
    if (outcomes.ofHistory != null
        && (check.clause.negated() || !check.earlier.isEmpty())
        && !isReportedInFull(check, use)) {
      mayHaveMore = Doubt.first(mayHaveMore, outcomes.ofHistory);
    }
    if (mayHaveMore != null && !outcomes.putsOff(mayHaveMore)) {
      flag(new Trial(row, check, use, Trial.NO_VALUES, List.of()), mayHaveMore, null);
    }
    due = outcomes.end(check, use, due);
    // Values that are found only in a later visit have been held against no event yet.
    row.setUseFlag(
        use, Use.UNMATCHED, unmatched && mayHaveMore == null && !outcomes.waits(check, use));
    // All sets of values share the flag, which makes each take the time until now as counted.
    row.setUseFlag(use, Use.WATCHING, watches && !owesCount);
    if (trials.work + counter.work > workBefore + 8) {
      key.scope.spendWork(check, trials.work + counter.work - workBefore, frontier);
    }
    due = refused && due == DONE ? postponements.postpone(check, use) : due;
    if (due == DONE && lacksName && check.needsMatch && !check.target.unknownNames.isEmpty()) {
      due = names.keep(check, use);
    }
    if (due == DONE) {
      conclude(check, use);
    }
    return due;
  }

  /** They are judged as if they were triggers, but give only suspects. */
  private void addSequencesThatLossesHide(List<Trial> all) {
    for (Trial trial : trials.unordered()) {
      Doubt doubt = Objects.requireNonNull(trial.sequenceDoubt);
      if (suspicion.isBesideLoss(trial, doubt) && !awaitsLateCheck(trial, doubt)) {
        all.add(trial);
      }
    }
    trials.refuted().forEach(trial -> clearSuspect(trial, Row.NO_CELL));
  }

  /** When all events that can come before a trigger of this time are in its row. */
  long sequenceIsKnownAt(long clock) {
    return clock + key.skewSince(clock);
  }

  /** Gives up on a trigger, under a gap. */
  long abandon(Check check, int use, Doubt doubt) {
    outcomes.letGo(check, use);
    if (!isReportedInFull(check, use)) {
      settledAt = key.moment.frontier();
      flag(new Trial(row, check, use, Trial.NO_VALUES, List.of()), doubt, null);
    }
    return DONE;
  }

  /** Whether a trigger can have only one violation, and stays only so that its report may grow. */
  private boolean isReportedInFull(Check check, int use) {
    return TriggerState.of(row.use(use)) == TriggerState.REPORTED && check.hasOneViolation();
  }

  /**
   * Flags an open match if a loss may have hidden what settles it. After a skip it asks nothing.
   */
  void flagIfExposed(Check check, int use) {
    if (TriggerState.of(row.use(use)).isUnderGap() || isReportedInFull(check, use)) {
      return;
    }
    var trial = new Trial(row, check, use, Trial.NO_VALUES, List.of());
    Doubt doubt = judge.exposure(trial);
    if (doubt != null) {
      settledAt = key.moment.frontier();
      flag(trial, doubt, null);
    }
  }

  /** Returns when the trial must be judged again, or {@link #DONE}. */
  private long act(Trial trial) {
    Check check = trial.check;
    if (check.relation == Relation.CONCURRENT_WITH) {
      if (!check.hasSeveralWays && outcomes.waits(check, trial.use)) {
        IntStream.concat(ruling.counted.intStream(), ruling.possible.intStream())
            .filter(partner -> !isReported(trial, partner))
            .mapToLong(partner -> settledAt(trial, partner))
            .min()
            .ifPresent(outcomes::awaitsNothingBefore);
      }
      for (int partner : ruling.counted.toIntArray()) {
        if (!report(trial, partner)) {
          mayYetReport(trial, partner);
        }
      }
      for (int at = 0; at < ruling.notConcurrent.size(); at++) {
        clearSuspect(trial, ruling.notConcurrent.getInt(at));
      }
    }
    Doubt doubt = ruling.doubt;
    if (ruling.verdict == Ruling.Verdict.IN_DOUBT
        && (wasProvedToLackEvent(trial) || wasProvedAsSuspect(trial))) {
      ruling.verdict = Ruling.Verdict.VIOLATED;
    }
    if (ruling.verdict == Ruling.Verdict.VIOLATED) {
      boolean reported = report(trial, Row.NO_CELL);
      if (!reported) {
        mayYetReport(trial, Row.NO_CELL);
      }
      long growsUntil = reported ? evidence.growsUntil(key.withValues(trial), ruling) : 0;
      return reported && check.clause.needsMatch() && growsUntil > key.moment.frontier()
          ? growsUntil
          : DONE;
    } else if (ruling.verdict == Ruling.Verdict.HELD) {
      clearSuspect(trial, Row.NO_CELL);
    } else if (ruling.verdict == Ruling.Verdict.OPEN) {
      mayYetReport(trial, Row.NO_CELL);
    } else if (ruling.verdict == Ruling.Verdict.IN_DOUBT
        && doubt != null
        && !outcomes.putsOff(doubt)) {
      flagInDoubt(trial, doubt);
    }
    long keptUntil = suspicion.keptUntil(trial, ruling);
    return keptUntil != 0 ? keptUntil : judge.dueAt(trial, ruling);
  }

  private boolean isReported(Trial trial, int partner) {
    return row.notes.get(Keys.code(evidence.reportId(key.withValues(trial), partner)))
        != Notes.ABSENT;
  }

  private void mayYetReport(Trial trial, int partner) {
    outcomes.mayYetReport(() -> evidence.reportId(key.withValues(trial), partner));
  }

  private void flagInDoubt(Trial trial, Doubt doubt) {
    Report suspect = null;
    boolean shows = !awaitsLateCheck(trial, doubt);
    if (trial.check.relation != Relation.CONCURRENT_WITH) {
      suspect =
          shows && suspicion.looksBroken(trial, ruling, doubt) ? suspect(trial, Row.NO_CELL) : null;
    } else if (shows || doubt.isOfOutcome()) {
      for (int partner : suspicion.partners(trial, ruling, doubt)) {
        flag(trial, doubt, suspect(trial, partner));
      }
    }
    flag(trial, doubt, suspect);
  }

  /**
   * A later look may prove less, by another way or after an entity has moved, and the report must
   * still come, or go on growing.
   */
  private boolean wasProvedToLackEvent(Trial trial) {
    boolean isReported = TriggerState.of(row.use(trial.use)).isReported();
    if (!ruling.closed
        || !trial.check.clause.needsMatch()
        || !(isReported || outcomes.waits(trial.check, trial.use))) {
      return false;
    }
    long code = Keys.code(evidence.reportId(key.withValues(trial), Row.NO_CELL));
    return row.notes.get(code) != Notes.ABSENT
        || row.notes.get(trial.code(Trial.NoteKind.AWAITS_CHAIN, code)) != Notes.ABSENT;
  }

  /** The records that proved it may expire while the trigger's own handler hangs. */
  private boolean wasProvedAsSuspect(Trial trial) {
    return ruling.closed
        && outcomes.waits(trial.check, trial.use)
        && key.scope.keptSuspects.restsOnlyOnItsTrigger(
            evidence.reportId(key.withValues(trial), Row.NO_CELL));
  }

  private void conclude(Check check, int use) {
    TriggerState state = TriggerState.of(row.use(use));
    if (state == TriggerState.OPEN) {
      count(settledAt, check, Counts.Kind.HELD);
      key.noteHeld(check, use);
    } else if (state == TriggerState.UNCHECKED && outcomes.hasHeld()) {
      decideUnchecked(check, use, Counts.Kind.HELD);
    } else if (state == TriggerState.UNCHECKED && key.scope.isLate) {
      int cell = row.cellOf(use);
      var trigger =
          new Unchecked(
              check.rule.name(),
              Doubt.LOSS,
              row.clock(cell),
              key.node(cell),
              key.scope.partition,
              null,
              null,
              null,
              key.moment.frontier(),
              /* hadGap= */ true);
      key.scope.output.undecided.add(new Output.Undecided(check, trigger, settledAt));
    }
  }

  /**
   * For a use that proves to be no event. A replay can reach the outcome before it shows a suspect
   * again, and then no note has that suspect's id.
   */
  void clearEarlierOwnersSuspects(int use) {
    Slot slot = key.slot(use);
    Check check = slot.check;
    int cell = row.cellOf(use);
    if (check == null) {
      return;
    }
    if (check.relation == Relation.CONCURRENT_WITH) {
      for (int other = 0; other < row.useCount; other++) {
        if (slot == check.trigger && key.isOf(other, check.target)) {
          clearSuspect(new Trial(row, check, use, Trial.NO_VALUES, List.of()), row.cellOf(other));
        } else if (slot == check.target && key.isOf(other, check.trigger)) {
          clearSuspect(new Trial(row, check, other, Trial.NO_VALUES, List.of()), cell);
        }
      }
    } else if (slot == check.trigger
        && !row.useIs(use, Use.UNSURE)
        && mayHaveSuspect(row.id(cell), row.clock(cell))) {
      clearSuspectsOfEachTrial(check, use);
    }
  }

  private void clearSuspectsOfEachTrial(Check check, int use) {
    key.budget.begin(TriggerBudget.WORK_MAX);
    int[] count = {0};
    try {
      trials.inAnyOrder(
          check,
          use,
          trial -> {
            key.budget.requireRoomFor(count[0]++);
            clearSuspect(trial, Row.NO_CELL);
          });
    } catch (TriggerBudget.Exceeded over) {
      // Nor could any owner go through so many, so none of them has a suspect.
    } finally {
      limits.elementWork.spend(key.budget.end());
    }
  }

  boolean mayHaveSuspect(long trigger, long clock) {
    ShownSuspects suspects = key.scope.suspects;
    return suspects.mayHave(trigger, clock) || suspects.isUnread(key.moment.previousFrontier());
  }

  private void clearSuspect(Trial trial, int partner) {
    if (!mayHaveSuspect(trial.record, trial.clock)) {
      return;
    }
    ShownSuspects suspects = key.scope.suspects;
    if (suspects.remove(suspectCode(trial, partner), trial.record, trial.clock)) {
      key.scope.output.cleared.add(evidence.reportId(key.withValues(trial), partner));
    } else if (suspects.isUnread(key.moment.previousFrontier())) {
      suspects.heldWhileUnread(trial.record, evidence.reportId(key.withValues(trial), partner));
    }
  }

  private long suspectCode(Trial bare, int partner) {
    long subject =
        partner == Row.NO_CELL
            ? bare.valuesCode()
            : Keys.combine(bare.valuesCode(), row.id(partner));
    return bare.code(Trial.NoteKind.SUSPECT_SHOWN, subject);
  }

  /** Returns whether this is the trigger's first report. */
  boolean change(Check check, int use, TriggerState.Change change) {
    TriggerState before = TriggerState.of(row.use(use));
    TriggerState after = before.after(change);
    row.setUse(use, Use.withState(row.use(use), after.ordinal()));

    if (before == TriggerState.NEW) {
      count(row.clock(row.cellOf(use)), check, Counts.Kind.TRIGGERS);
    }
    boolean firstReport = after.isReported() && !before.isReported();
    if (firstReport && before == TriggerState.UNCHECKED) {
      decideUnchecked(check, use, Counts.Kind.VIOLATED);
    } else if (firstReport) {
      count(settledAt, check, Counts.Kind.VIOLATED);
    } else if (after.hasVerdict() && !before.hasVerdict()) {
      count(settledAt, check, Counts.Kind.UNCHECKED);
    }
    return firstReport;
  }

  private void decideUnchecked(Check check, int use, Counts.Kind verdict) {
    key.scope.output.decideUnchecked(check, row.clock(row.cellOf(use)), settledAt, verdict);
  }

  private void count(long time, Check check, Counts.Kind kind) {
    key.scope.output.counts.add(time, check, kind, 1);
  }

  /**
   * Reports a violation if it is new or has grown, or else flags it. Returns whether it has a
   * report.
   *
   * @param partner the other event of a concurrent pair, or {@link Row#NO_CELL}
   */
  private boolean report(Trial bare, int partner) {
    Trial trial = key.withValues(bare);
    Check check = trial.check;
    boolean pair = partner != Row.NO_CELL;
    String id = evidence.reportId(trial, partner);
    IntArrayList matches = matches(trial, partner);
    long code = Keys.code(id);
    long said = row.notes.get(code);
    // An event that is forbidden in a history is so in a longer one too.
    Doubt undecided =
        Doubt.first(outcomes.ofTrigger, check.clause.negated() ? null : outcomes.ofHistory);
    undecided = Doubt.first(undecided, trial.sequenceDoubt);
    if (undecided != null && said == Notes.ABSENT) {
      if (!outcomes.putsOff(undecided)) {
        flag(trial, undecided, suspect(bare, partner));
      }
      return false;
    }
    if (!limits.reportGetsChain.test(check.rule.name(), id)) {
      settledAt = settledAt(trial, partner);
      if (said == Notes.ABSENT) {
        row.notes.put(trial.record, code, 0);
        key.scope.output.reports.add(Evidence.withoutChain(id, trial, settledAt));
      }
      markBroken(trial, false);
      return true;
    }
    // A report gains only the matches that come after its verdict.
    IntPredicate isLate = cell -> !pair && row.clock(cell) > ruling.settledAt;
    long digest = matches.intStream().filter(isLate).mapToLong(row::id).map(Keys::code).sum();
    if (said != Notes.ABSENT && check.clause.needsMatch()) {
      matches.removeIf(isLate.negate());
    }
    if (said != digest) {
      key.budget.requireRoomForChain();
      ClauseAllowances.Chains chains = limits.of(check).reports().at(key.moment.frontier());
      settledAt = settledAt(trial, partner);
      boolean flood = said == Notes.ABSENT && !admits(chains, trial, code);
      Report report = flood ? null : reportOrKeptSuspect(id, trial, matches);
      if (report != null
          && said == Notes.ABSENT
          && !report.complete()
          && key.graph().lacksAnswers()) {
        // A stored chain can never be completed, and late checking may yet fetch all of this one.
        flag(trial, Doubt.UNFETCHED, null);
        return false;
      } else if (report != null && said != Notes.ABSENT && mayYetGrowWhole(report)) {
        return true;
      } else if (report != null && outcomes.putsOffChain(evidence.undecidedAt)) {
        row.notes.put(trial.record, trial.code(Trial.NoteKind.AWAITS_CHAIN, code), 0);
        return false;
      } else if (report == null && said == Notes.ABSENT) {
        refused |= flood;
        flag(trial, flood ? Doubt.FLOOD : evidence.lack, null);
        return false;
      }
      row.notes.put(trial.record, code, digest);
      if (report != null) {
        charge(check, chains, report);
        key.scope.output.reports.add(report);
      }
      markBroken(trial, report != null && !report.assumptions().isEmpty());
    } else {
      markBroken(trial, false);
    }
    return true;
  }

  /** A match's causes are stored once. If answers were given up, a later look may get them. */
  private boolean mayYetGrowWhole(Report grown) {
    return !grown.complete()
        && key.graph().lacksAnswers()
        && key.moment.frontier() < settledAt + Timing.REPORT_GROWS;
  }

  private @Nullable Report reportOrKeptSuspect(String id, Trial trial, IntArrayList matches) {
    Report made = evidence.report(id, trial, ruling, matches, settledAt);
    Report kept =
        made != null && made.complete()
            ? null
            : key.scope.keptSuspects.get(id, grounds(matches, settledAt));
    return kept != null && (made == null || kept.events().size() > made.events().size())
        ? kept
        : made;
  }

  private long grounds(IntArrayList matches, long at) {
    return matches.intStream().mapToLong(row::id).reduce(Keys.code(at), Keys::combine);
  }

  private IntArrayList matches(Trial trial, int partner) {
    return partner != Row.NO_CELL ? IntArrayList.of(partner) : evidence.matches(trial, ruling);
  }

  private long settledAt(Trial trial, int partner) {
    return partner != Row.NO_CELL ? Math.max(trial.clock, row.clock(partner)) : ruling.settledAt;
  }

  /** The ledger counts the trigger by itself too, since a later pass may be unable to decide it. */
  private void markBroken(Trial trial, boolean assumes) {
    Check check = trial.check;
    if (!change(check, trial.use, TriggerState.Change.BROKEN)) {
      return;
    }
    if (assumes) {
      count(settledAt, check, Counts.Kind.ASSUMED);
    }
    key.scope.output.broken.add(check.rule.name(), trial.clock, 1);
    long code = Keys.combine(Keys.combine(check.code, trial.record), row.key);
    key.scope.output.violated.add(
        new ViolatedTrigger(check.rule.name(), check.countedSince, code, settledAt, assumes));
  }

  /** Whether a chain may be made. Once begun it is finished, unless the heap has no room. */
  private boolean admits(ClauseAllowances.Chains chains, Trial trial, long id) {
    if (!limits.chainRoom.admits(trial.check.index)) {
      return false;
    }
    long code = trial.code(Trial.NoteKind.CHAIN_BEGUN, id);
    boolean admitted =
        row.notes.get(code) != Notes.ABSENT || chains.admit(key.scope, key.moment.frontier());
    if (admitted && row.notes.get(code) == Notes.ABSENT) {
      limits.of(trial.check).effortIn(key.scope).addChain();
      row.notes.put(trial.record, code, 0);
    }
    if (admitted) {
      key.graph().isForChain = true;
    }
    return admitted;
  }

  private void charge(Check check, ClauseAllowances.Chains chains, Report report) {
    int events = ChainSize.eventsOf(report);
    key.budget.addChain(events);
    limits.chainRoom.take(check.index, (long) events * ChainSize.EVENT_BYTES);
    chains.made(key.scope, events, key.moment.frontier());
  }

  /** A correct flow whose event has not been read looks like a violation until then. */
  private boolean awaitsLateCheck(Trial trial, Doubt doubt) {
    Loss culprit = suspicion.culprit(trial, doubt);
    return culprit != null && key.scope.silenceIsCheckedLate.test(culprit.node());
  }

  /** The report that a trigger in doubt would get. Null if it was shown, or must wait its turn. */
  private @Nullable Report suspect(Trial bare, int partner) {
    Trial trial = key.withValues(bare);
    ClauseAllowances.Chains chains = limits.of(trial.check).suspects();
    // Most triggers around a skip are unchecked, and fetching their chains would add to the load.
    if (key.coverage.wasSkipped(trial.clock - Timing.PROMISE, key.moment.frontier())
        || partnersShown.contains(partner)) {
      return null;
    } else if (key.scope.isLate
        && !outcomes.mayDecide()
        && key.scope.suspects.has(suspectCode(bare, partner))) {
      if (partner != Row.NO_CELL) {
        partnersShown.add(partner);
      }
      noteSuspected(trial, evidence.reportId(trial, partner));
      return null;
    }
    String id = evidence.reportId(trial, partner);
    long code = trial.code(Trial.NoteKind.SUSPECT_SHOWN, Keys.code(id));
    if (row.notes.get(code) != Notes.ABSENT
        || row.notes.get(Keys.code(id)) != Notes.ABSENT
        || !limits.suspectGetsChain.test(trial.check.rule.name(), id)) {
      return null;
    } else if (!admits(chains, trial, code)) {
      refused |= limits.hasRoomForSuspects;
      return null;
    }
    long at = settledAt(trial, partner);
    IntArrayList matches = matches(trial, partner);
    if (partner != Row.NO_CELL && trial.sequenceDoubt != null) {
      // A pair has one id, so its one suspect stands for every set of values.
      trial.unsureVariables = trials.unsureVariables(trial);
    }
    Report suspect = evidence.report(id, trial, ruling, matches, at);
    row.notes.put(trial.record, code, 0);
    if (suspect == null) {
      return null;
    }
    charge(trial.check, chains, suspect);
    count(at, trial.check, Counts.Kind.SUSPECTED);
    boolean proved = ruling.verdict == Ruling.Verdict.VIOLATED && outcomes.ofHistory == null;
    long grounds = proved ? KeptSuspects.ONLY_ITS_TRIGGER : grounds(matches, at);
    boolean isGuess = ruling.isPresumed || trial.sequenceDoubt != null;
    outcomes.keepSuspect(trial, suspect, isGuess ? KeptSuspects.NO_GROUNDS : grounds);
    key.scope.suspects.add(suspectCode(bare, partner), bare.clock);
    return suspect;
  }

  private void noteSuspected(Trial trial, String id) {
    key.scope.output.suspected.put(
        id, new FiledTrigger(row.key, trial.check.trigger.name, trial.record, trial.clock));
  }

  private void flag(Trial trial, Doubt doubt, @Nullable Report suspect) {
    boolean isFirst = !TriggerState.of(row.use(trial.use)).isUnderGap();
    if (isFirst) {
      key.scope.output.left.add(trial.check.rule.name(), trial.clock, 1);
    }
    if (suspect != null) {
      noteSuspected(trial, suspect.id());
    }
    if (isFirst || suspect != null) {
      Loss culprit = suspicion.culprit(trial, doubt);
      // The first pass may have put this trigger aside, or have left its suspect to the late one.
      boolean isNews =
          key.scope.isLate
              && (culprit != null
                  || (suspect != null && suspicion.awaitsOutcomeBesideLoss(trial, doubt)));
      key.scope.output.unchecked.add(
          new Unchecked(
              trial.check.rule.name(),
              key.explain(doubt),
              trial.clock,
              key.node(trial.cell),
              key.scope.partition,
              keyOf(trial, doubt, culprit),
              suspect,
              suspect == null && suspicion.isOutdated(culprit, trial) ? null : culprit,
              isNews ? Long.MAX_VALUE : key.moment.frontier(),
              /* hadGap= */ !isFirst));
      limits.onUnchecked.accept(trial.check.rule.name(), trial.clock);
      change(trial.check, trial.use, TriggerState.Change.DOUBTED);
    }
  }

  /** Null in a flood, where naming each key would cost more than checking did. */
  private @Nullable Map<String, Object> keyOf(Trial trial, Doubt doubt, @Nullable Loss culprit) {
    Check check = trial.check;
    long now = key.moment.frontier();
    boolean isBrief =
        culprit != null
            && check.hasTime
            && culprit.to() - culprit.from() < BRIEF_LOSS_MICROS - check.clause.withinMicros();
    // A skip touches every open match, just when the monitors can least afford long lists.
    boolean alike =
        key.coverage.wasSkipped(trial.clock - Timing.RETRY, now)
            || ((doubt == Doubt.LOSS || doubt == Doubt.FORGOTTEN)
                && check.losesAllKeysAlike()
                && !isBrief);
    if (limits.keys.isSpent(now)
        || doubt == Doubt.BUDGET
        || (alike && !limits.of(check).alikeKeys().isRare(now))) {
      return null;
    }
    Trial named = key.withValues(trial);
    Map<String, Object> values =
        named.bindings == Trial.NO_VALUES
            ? Map.of()
            : Evidence.named(named, check.clause.indexKey());
    limits.keys.spend(1, now);
    return values.isEmpty() ? null : values;
  }
}
