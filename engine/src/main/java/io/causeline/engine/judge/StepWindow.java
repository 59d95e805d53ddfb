package io.causeline.engine.judge;

import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.order.Order;
import io.causeline.engine.order.Search;
import io.causeline.engine.order.Steps;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Identities;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Fate;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.state.Notes;
import io.causeline.engine.state.RecentSteps;
import io.causeline.engine.state.Row;
import io.causeline.wire.Keys;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts an actor's steps that began after a trigger. The trigger notes its count, and the time
 * that it was counted to, so a window can outlive the slices that it began in.
 */
final class StepWindow {
  /** In a note, in place of a count. The rest of the note then says why there is none. */
  private static final int UNCOUNTABLE = Stamp.OWN;

  private static final long SLEEP_MICROS_MAX = 3 * Timing.PROMISE;

  private static final Doubt[] DOUBTS = Doubt.values();

  private final Key key;
  private final Row row;
  private final Orders orders;

  /**
   * How many of the actor's steps have begun in the window, up to one more than it allows.
   *
   * @param through the time that they were counted to, or that of the step that closed the window
   * @param last the last of them, or {@link Stamp#NONE}
   * @param doubt why more may have begun
   * @param undecided why one more, which began at {@code through}, may or may not be a step
   */
  record Count(
      int steps, long through, long last, @Nullable Doubt doubt, @Nullable Doubt undecided) {
    static final Count NONE = new Count(0, 0, Stamp.NONE, null);

    Count(int steps, long through, long last, @Nullable Doubt doubt) {
      this(steps, through, last, doubt, null);
    }

    /** Why the window may have closed at {@code through}, or null. */
    @Nullable Doubt mayClose(Check check) {
      return steps == check.clause.withinSteps() ? undecided : null;
    }

    boolean closes(Check check) {
      return steps > check.clause.withinSteps();
    }
  }

  StepWindow(Key key, Orders orders) {
    this.key = key;
    this.orders = orders;
    row = key.row;
  }

  /**
   * Whether an event of the actor came before step N+1 began. {@link Orders#doubt} says why not.
   */
  Answer admits(Trial trial, int use) {
    int cell = row.cellOf(use);
    long clock = row.clock(cell);
    long early = readEarlyBy(trial);
    if (key.coverage.lacksStepIds(trial.check.steppedKind(), trial.clock - early, clock)) {
      orders.doubt = Doubt.ID;
      return Answer.UNKNOWN;
    }
    long earliest = earliestAfter(trial, row.id(cell));
    long lastOlderStep = row.id(cell) - Use.recordsBack(row.use(use));
    long olderThrough = clock - Use.microsBack(row.use(use));
    if ((row.useIs(use, Use.BY_NEWS)
            ? olderThrough < earliestAfter(trial)
                && isInAnotherOrder(trial.cell, cell)
                && trustsNews(trial, clock)
            : olderThrough < earliest)
        || (early == 0
            && lastOlderStep <= trial.record
            && Stamp.node(row.id(cell)) == Stamp.node(trial.record))
        || (early == 0 && olderStepsAreNotAfter(trial, use))
        || (!row.is(cell, Cell.ON_STRAND)
            && !trial.check.asksAgainLater
            && key.allUpToAreBefore(lastOlderStep, earliest))
        || (early == 0 && olderStepsWereFedBefore(trial, cell, lastOlderStep))) {
      return Answer.YES;
    } else if (!orders.asks) {
      return Answer.UNKNOWN;
    } else if (!row.is(cell, Cell.ON_STRAND)
        && tookAtMost(trial.check.clause.withinSteps(), trial, clock + trial.skew, false)) {
      return Answer.YES;
    }
    long code =
        trial.code(Trial.NoteKind.IN_STEP_WINDOW, Keys.combine(trial.stepperCode(), row.id(cell)));
    return orders.noted(trial, code, () -> findWhetherInWindow(trial, cell));
  }

  /** Where a clock may have fallen, a busy actor takes many steps within the clocks' error. */
  private boolean olderStepsWereFedBefore(Trial trial, int cell, long lastOlderStep) {
    return !row.is(cell, Cell.ON_STRAND)
        && !trial.check.asksAgainLater
        && isInAnotherOrder(trial.cell, cell)
        && key.scope.recentSteps.isFedBefore(
            row.actor(cell), lastOlderStep, asEvent(trial, row.clock(cell)));
  }

  /** A lost node's clock may be wrong, and then its stamps make old news of new messages. */
  private boolean trustsNews(Trial trial, long until) {
    return !key.coverage.ofAllServices().lacksLinks(earliestAfter(trial), until);
  }

  private RecentSteps.Event asEvent(Trial trial, long until) {
    long from = earliestAfter(trial);
    return new RecentSteps.Event(
        readEarlyBy(trial) == 0 ? trial.record : Stamp.NONE,
        from,
        trustsNews(trial, until),
        record -> key.allUpToAreBefore(record, from));
  }

  /** What an actor has heard says nothing of what it did itself. */
  private boolean isInAnotherOrder(int trigger, int cell) {
    return Stamp.node(row.id(trigger)) != Stamp.node(row.id(cell))
        || !key.vertex(trigger).mayBeInOrderOf(key.vertex(cell));
  }

  /**
   * Whether step N+1 has surely not begun by the frontier, so that a count can wait. That of an
   * idle actor costs no question, and then its next step wakes the trigger.
   */
  boolean mayPutOffCount(Trial trial) {
    long frontier = key.moment.frontier();
    Count known = noted(trial);
    return known.steps == 0
        && known.doubt == null
        && known.undecided == null
        && tookAtMost(trial.check.clause.withinSteps(), trial, frontier, isAnothers(trial))
        && !tookAtMost(0, trial, frontier, false);
  }

  /** Whether the trigger surely lies in no step of the actor whose steps are counted. */
  private boolean isAnothers(Trial trial) {
    Role role = key.type(trial.cell).role;
    return row.is(trial.cell, Cell.ON_STRAND)
        || !(role.lacksKind() || role.kinds().contains(trial.check.steppedKind()));
  }

  /**
   * For a count that is put off: has the key woken by the first step that could change that.
   * Returns when it must be visited even so, before the outlines or the records are gone.
   */
  long sleep(Trial trial) {
    long frontier = key.moment.frontier();
    long soon = frontier + key.scope.stepWait.micros();
    long address = trial.stepper().address();
    long from = earliestAfter(trial);
    if (isAnothers(trial) && key.scope.recentSteps.lastHeardBefore(address, from)) {
      key.inMailbox.add(trial.cell);
      key.scope.recentSteps.follow(address, frontier + 2 * SLEEP_MICROS_MAX);
      long length = Math.min(SLEEP_MICROS_MAX, (frontier - key.moment.horizon()) / 4);
      return sleep(address, from, Math.max(soon, frontier + length));
    }
    long forgottenAt = from + RecentSteps.REACH_MICROS;
    return forgottenAt > soon
            && tookAtMost(trial.check.clause.withinSteps(), trial, frontier, false)
        ? sleep(address, 0, forgottenAt)
        : soon;
  }

  private long sleep(long address, long from, long due) {
    key.scope.sleepers.add(address, from, row.key, due);
    key.watched.add(address);
    return due;
  }

  /** Whether the outlines show no more steps from the trigger on, over all incarnations. */
  private boolean tookAtMost(int steps, Trial trial, long until, boolean byNews) {
    long from = earliestAfter(trial);
    RecentSteps.Event event = byNews ? asEvent(trial, until) : null;
    RecentSteps recent = key.scope.recentSteps;
    // A trigger in a mailbox goes back to sleep after a count that has found no step.
    boolean sleeps = byNews && recent.lastHeardBefore(trial.stepper().address(), from);
    Count known = sleeps ? read(trial) : Count.NONE;
    long uncounted = known.steps == 0 ? Math.max(from, known.through + 1) : from;
    return !trial.check.asksAgainLater
        && recent.covers(key.plan.edition().version(), until)
        && recent.tookAtMost(steps, trial.stepper().address(), uncounted, until, event)
        && uncountable(trial, from, until) == null
        && !key.coverage.ofAllServices().lacksLinks(from, until);
  }

  /** A busy actor takes many steps while the trigger's message is on its way to it. */
  private boolean olderStepsAreNotAfter(Trial trial, int use) {
    int cell = row.cellOf(use);
    return row.useIs(use, Use.OLDER_STEPS_NOT_AFTER_PARENT)
        && ancestorOfAnotherActor(cell) == trial.cell
        && key.fallSince(trial.clock) == 0
        && !key.coverage.ofAllServices().lacksLinks(trial.clock, row.clock(cell));
  }

  private int ancestorOfAnotherActor(int cell) {
    int at = cell;
    while (at != Row.NO_CELL && row.actor(at) == row.actor(cell)) {
      at = row.find(row.words[at + Cell.PARENT]);
    }
    return at;
  }

  /** No step with a lower clock can have begun after the trigger. */
  private long earliestAfter(Trial trial) {
    return trial.clock - readEarlyBy(trial) - (key.fallSince(trial.clock) == 0 ? 0 : trial.skew);
  }

  /** A query may read a stored event, and so lead to steps, before its persist is recorded. */
  private long readEarlyBy(Trial trial) {
    return trial.clock - key.futureBegins(trial.check, trial.cell);
  }

  /** The same for the steps on the node of a record. */
  private long earliestAfter(Trial trial, long record) {
    long earliest = earliestAfter(trial);
    if (earliest == trial.clock) {
      return earliest;
    }
    long skew = key.coverage.nodeClocks.skewBetween(trial.record, record, earliest);
    return Math.max(earliest, trial.clock - readEarlyBy(trial) - skew);
  }

  private Order findWhetherInWindow(Trial trial, int cell) {
    long clock = row.clock(cell);
    boolean onStrand = row.is(cell, Cell.ON_STRAND);
    // While a continuation runs, its actor may be taking steps on any node.
    Count count = onStrand ? count(trial, clock) : noted(trial);
    if (count.undecided != null) {
      Doubt mayClose = count.mayClose(trial.check);
      if (onStrand) {
        return mayClose == null || clock < count.through - trial.skew
            ? Order.YES
            : Order.unknown(mayClose);
      }
      // The records before the event show whether that step was one.
      count = Count.NONE;
    }
    if (count.closes(trial.check)) {
      boolean sameNode = Stamp.node(count.last) == Stamp.node(row.id(cell));
      long since = Math.min(clock, count.through);
      long skew = key.coverage.nodeClocks.skewBetween(count.last, row.id(cell), since);
      if (!sameNode && Math.abs(count.through - clock) <= skew) {
        return Order.unknown(Doubt.CLOCK);
      }
      boolean isBefore = sameNode ? row.id(cell) < count.last : clock < count.through;
      return isBefore ? Order.YES : beyond(trial, cell, count);
    } else if (onStrand || (count.doubt == null && count.through >= clock)) {
      return count.doubt == null ? Order.YES : Order.unknown(count.doubt);
    }
    return countBackFrom(trial, cell, count);
  }

  /** Adds to a count the steps that an event's actor has taken since. */
  private Order countBackFrom(Trial trial, int cell, Count count) {
    boolean resumes = count.doubt == null && count.through != 0;
    int room = trial.check.clause.withinSteps() - (resumes ? count.steps : 0);
    long from = resumes ? firstUncounted(trial, count) : earliestAfter(trial);
    Steps.Found found =
        Steps.upTo(key.graph(), row.id(cell), trial.check.rule.services(), from, room + 1);
    if (found.steps().size() <= room) {
      return found.doubt() == null ? Order.YES : Order.unknown(found.doubt());
    } else if (resumes && count.steps > 0) {
      return beyond(trial, cell, count);
    }
    Order after = Search.before(key.graph(), key.vertex(trial.cell), found.steps().get(0).id, null);
    if (after.answer() != Answer.NO) {
      return after.answer() == Answer.YES ? Order.NO : after;
    }
    return found.doubt() == null ? Order.YES : Order.unknown(found.doubt());
  }

  /** For an event that a count puts outside the window, which holds only if it is its actor's. */
  private Order beyond(Trial trial, int cell, Count count) {
    long counted = row.notes.get(trial.code(Trial.NoteKind.STEPPING_ACTOR, trial.stepperCode()));
    long actor = row.actor(cell);
    boolean onStrand = row.is(cell, Cell.ON_STRAND);
    if (Identities.namesakes(counted) != Identities.namesakes(actor)) {
      return onStrand ? Order.unknown(Doubt.ORDER) : countBackFrom(trial, cell, Count.NONE);
    } else if (onStrand
        || (counted == actor && Stamp.node(count.last) == Stamp.node(row.id(cell)))) {
      // A continuation outlives its incarnation, so only the clock places it among the steps.
      return Order.NO;
    }
    long begins = key.futureBegins(trial.check, trial.cell);
    Doubt twin = Steps.breakBetween(key.graph(), count.last, counted, begins, key.vertex(cell));
    return twin == null ? Order.NO : Order.unknown(twin);
  }

  /** Counts on to a time, unless the window has closed or cannot be counted. */
  Count count(Trial trial, long until) {
    return withUndecided(trial, countSure(trial, until));
  }

  private Count countSure(Trial trial, long until) {
    Count count = notedSure(trial);
    if (count.doubt != null || count.closes(trial.check) || count.through >= until) {
      return count;
    } else if (count.steps == 0 && tookAtMost(0, trial, until, false)) {
      return note(trial, new Count(0, until, Stamp.NONE, null));
    }
    long stepper = trial.stepperCode();
    long from = count.through == 0 ? earliestAfter(trial) : firstUncounted(trial, count);
    Doubt doubt = from <= key.moment.horizon() ? Doubt.EXPIRED : uncountable(trial, from, from);
    if (doubt == null && count.through != 0) {
      // If this count must wait for an outcome, the next need not go through the quiet time again.
      count = note(trial, new Count(count.steps, from - 1, count.last, null));
    }
    if (doubt == null) {
      Vertex trigger = count.steps > 0 ? null : key.vertex(trial.cell);
      int wanted = trial.check.clause.withinSteps() + 1 - count.steps;
      Steps.Found found = firstAfter(trial, trigger, from, until, wanted);
      List<Vertex> steps = found.steps();
      Vertex last = steps.isEmpty() ? null : steps.get(steps.size() - 1);
      long through = last != null && steps.size() == wanted ? last.clock : until;
      doubt = found.doubt() != null ? found.doubt() : uncountable(trial, from, through);
      long actorsNote = trial.code(Trial.NoteKind.STEPPING_ACTOR, stepper);
      long counted = row.notes.get(actorsNote);
      doubt = doubt != null || last == null ? doubt : namesake(counted, last);
      if (doubt == null && last != null && count.last != Stamp.NONE) {
        long begins = key.futureBegins(trial.check, trial.cell);
        doubt = Steps.breakBetween(key.graph(), count.last, counted, begins, steps.get(0));
      }
      // Only now can no question interrupt, after which the count would read its own note.
      if (last != null) {
        row.notes.put(trial.record, actorsNote, last.actor);
      }
      if (last != null) {
        doubt = doubt != null ? doubt : followsUndecided(trial, steps);
        if (last.type.isUndecided()) {
          steps = steps.subList(0, steps.size() - 1);
          noteUndecided(trial, last.id, last.clock);
        }
      }
      long lastSure = steps.isEmpty() ? count.last : steps.get(steps.size() - 1).id;
      count = new Count(count.steps + steps.size(), through, lastSure, null);
    }
    count = doubt == null ? count : new Count(0, 0, Stamp.NONE, key.lossOrDelay(doubt));
    return doubt == Doubt.UNDECIDED ? count : note(trial, count);
  }

  /** The outlines tell where a backlog of older messages ends, so its steps need not be listed. */
  private Steps.Found firstAfter(
      Trial trial, @Nullable Vertex trigger, long from, long until, int wanted) {
    long earliest = earliestAfter(trial);
    long unheardAt =
        trigger == null || trial.check.asksAgainLater || !trustsNews(trial, until)
            ? 0
            : key.scope.recentSteps.unheardAt(trial.stepper().address(), from, earliest, until);
    boolean skips =
        trigger != null
            && unheardAt > from
            && Steps.hadNotHeard(key.graph(), trial.stepper(), trigger, earliest, unheardAt, until);
    return Steps.firstAfter(
        key.graph(), trial.stepper(), trigger, from, skips ? unheardAt : from, until, wanted);
  }

  /**
   * An outcome comes before its actor's next step, so it is lost if one of these has come first.
   */
  private @Nullable Doubt followsUndecided(Trial trial, List<Vertex> steps) {
    return undecidedStep(trial) != Notes.ABSENT
            || steps.stream().limit(steps.size() - 1L).anyMatch(step -> step.type.isUndecided())
        ? Doubt.NO_OUTCOME
        : null;
  }

  private long undecidedStep(Trial trial) {
    return row.notes.get(trial.code(Trial.NoteKind.UNDECIDED_STEP, trial.stepperCode()));
  }

  private long undecidedStepAt(Trial trial) {
    return row.notes.get(trial.code(Trial.NoteKind.UNDECIDED_STEP_AT, trial.stepperCode()));
  }

  private void noteUndecided(Trial trial, long step, long clock) {
    row.notes.put(
        trial.record, trial.code(Trial.NoteKind.UNDECIDED_STEP, trial.stepperCode()), step);
    row.notes.put(
        trial.record, trial.code(Trial.NoteKind.UNDECIDED_STEP_AT, trial.stepperCode()), clock);
  }

  private Count withUndecided(Trial trial, Count sure) {
    long step = sure.through == 0 ? Notes.ABSENT : undecidedStep(trial);
    if (step == Notes.ABSENT) {
      return sure;
    }
    long clock = undecidedStepAt(trial);
    return new Count(sure.steps, clock, sure.last, null, key.meetUndecided(step, clock));
  }

  private Count note(Trial trial, Count count) {
    long stepper = trial.stepperCode();
    Doubt doubt = count.doubt;
    long note =
        doubt == null
            ? Stamp.tick(count.through, count.steps)
            : Stamp.tick(doubt.ordinal(), UNCOUNTABLE);
    row.notes.put(trial.record, trial.code(Trial.NoteKind.STEPS_COUNTED, stepper), note);
    if (count.last != Stamp.NONE) {
      row.notes.put(trial.record, trial.code(Trial.NoteKind.LAST_STEP, stepper), count.last);
    }
    return count;
  }

  /** Asks to be woken by the actor's next step. It must be called before each count. */
  void watch(Trial trial) {
    key.scope.watches.add(trial.stepper().address(), row.key);
    key.watched.add(trial.stepper().address());
  }

  private @Nullable Doubt uncountable(Trial trial, long from, long to) {
    long start = trial.clock - readEarlyBy(trial);
    return key.coverage.uncountable(trial.check, Math.max(from, start), Math.max(to, start));
  }

  /** Two actors that have one name have no one count. */
  private static @Nullable Doubt namesake(long known, Vertex step) {
    return known == Notes.ABSENT
            || known == step.actor
            || Identities.namesakes(known) == step.namesakes()
        ? null
        : Doubt.ORDER;
  }

  /** A step would have woken a trigger that watches, so there was none while its key slept. */
  private long firstUncounted(Trial trial, Count count) {
    long quietThrough = row.useIs(trial.use, Use.WATCHING) ? key.moment.previousFrontier() : 0;
    // A step that was lost woke nothing.
    boolean quiet =
        quietThrough > count.through && uncountable(trial, count.through + 1, quietThrough) == null;
    return (quiet ? quietThrough : count.through) + 1;
  }

  Count noted(Trial trial) {
    return withUndecided(trial, notedSure(trial));
  }

  /**
   * Takes the undecided step into the count, or leaves it out for good, once it has its outcome.
   */
  private Count notedSure(Trial trial) {
    Count count = read(trial);
    long step = count.through == 0 ? Notes.ABSENT : undecidedStep(trial);
    Fate fate = step == Notes.ABSENT ? null : key.coverage.fates().of(step);
    if (fate == null || fate.isOpen()) {
      return count;
    }
    boolean closes = count.steps == trial.check.clause.withinSteps();
    long through = closes ? undecidedStepAt(trial) : count.through;
    noteUndecided(trial, Notes.ABSENT, Notes.ABSENT);
    Role role = fate.role();
    return role != null && role.kinds().contains(trial.check.steppedKind())
        ? note(trial, new Count(count.steps + 1, through, step, null))
        : count;
  }

  private Count read(Trial trial) {
    long stepper = trial.stepperCode();
    long note = row.notes.get(trial.code(Trial.NoteKind.STEPS_COUNTED, stepper));
    if (note == Notes.ABSENT) {
      return Count.NONE;
    } else if (Stamp.index(note) == UNCOUNTABLE) {
      return new Count(0, 0, Stamp.NONE, DOUBTS[(int) Stamp.clock(note)]);
    }
    long last = row.notes.get(trial.code(Trial.NoteKind.LAST_STEP, stepper));
    return new Count(
        Stamp.index(note), Stamp.clock(note), last == Notes.ABSENT ? Stamp.NONE : last, null);
  }
}
