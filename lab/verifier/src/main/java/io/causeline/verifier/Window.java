package io.causeline.verifier;

import io.causeline.rules.Clause;
import io.causeline.rules.Relation;
import io.causeline.rules.Services;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** How far from one trigger a clause looks: in time, in steps, and up to its history's end. */
final class Window {
  static final long NEVER = Long.MAX_VALUE / 2;

  /** No event outside these times is in the window. */
  final long earliest;

  final long latest;
  final @Nullable StepWindow steps;
  private final Desk desk;
  private final Run run;
  private final Relation relation;
  private final int triggerEvent;
  private final long triggerTime;
  private final long within;

  /** The first end of history that may be at or after the trigger, and the first that surely is. */
  private int possibleEnd = Run.NONE;

  private int certainEnd = Run.NONE;

  Window(ClausePlan plan, Trigger trigger, Desk desk) {
    this.desk = desk;
    run = desk.run();
    Clause clause = plan.clause();
    relation = clause.relation();
    triggerEvent = trigger.event();
    triggerTime = run.recordedAt(trigger.event());
    within = clause.withinMicros() == Clause.NONE ? NEVER : clause.withinMicros();
    long reach = within + desk.tolerance();
    earliest =
        clause.relation().forward()
            ? run.time(trigger.event())
            : triggerTime - reach - run.longestConfirmation;
    if (plan.ends() != null) {
      findEnds(plan.ends(), trigger, triggerTime + reach);
    }
    long end = certainEnd == Run.NONE ? NEVER : run.time(certainEnd) + desk.tolerance();
    latest = clause.relation().backward() ? triggerTime : Math.min(end, triggerTime + reach);
    steps =
        clause.withinSteps() == Clause.NONE
            ? null
            : new StepWindow(
                desk, trigger.event(), clause.withinSteps(), latest, named(plan, trigger, desk));
  }

  /** The incarnations of the one actor that the clause's pattern names; none if it names no one. */
  static IntArrayList named(ClausePlan plan, Trigger trigger, Desk desk) {
    ActorFilter actor = plan.actor();
    Object id = actor == null ? null : actor.id(trigger.bindings());
    if (actor == null || id == null) {
      return new IntArrayList();
    }
    IntArrayList lives = desk.lives().withId(id);
    Run run = desk.run();
    Services services = plan.clause().target().services();
    IntPredicate isOwn =
        life -> services.include(run.services.get(run.nodeName(run.laneFirst[life])));
    lives.removeIf((IntPredicate) life -> !actor.admitsKind(life) || !isOwn.test(life));
    return lives;
  }

  private long apart(int event) {
    return relation.backward()
        ? run.apart(event, triggerEvent, desk.tolerance())
        : relation.forward()
            ? run.apart(triggerEvent, event, desk.tolerance())
            : Math.abs(run.recordedAt(event) - triggerTime);
  }

  Answer contains(int event) {
    Answer inside = Answer.atMost(apart(event), within, desk.tolerance());
    if (possibleEnd != Run.NONE && notAfter(event, possibleEnd) != Answer.YES) {
      boolean outside = certainEnd != Run.NONE && notAfter(event, certainEnd) == Answer.NO;
      inside = inside.and(outside ? Answer.NO : Answer.MAYBE);
    }
    return inside == Answer.NO || steps == null ? inside : inside.and(steps.contains(event));
  }

  /** The time at which a forward window certainly closed within the log, or {@link #NEVER}. */
  long closedAt() {
    long deadline = triggerTime + within;
    long closed = deadline + desk.tolerance() <= run.endMicros ? deadline : NEVER;
    int step = steps == null ? Run.NONE : steps.closingStep();
    closed = step == Run.NONE ? closed : Math.min(closed, run.time(step));
    return certainEnd == Run.NONE ? closed : Math.min(closed, run.time(certainEnd));
  }

  /** The end of history or the steps that closed it. None if time did. */
  List<Integer> closingEvents() {
    long closed = closedAt();
    int step = steps == null ? Run.NONE : steps.closingStep();
    if (steps != null && step != Run.NONE && run.time(step) == closed) {
      return steps.steps();
    }
    return certainEnd != Run.NONE && run.time(certainEnd) == closed
        ? List.of(certainEnd)
        : List.of();
  }

  /** Whether it may have closed, if only after the log's end. */
  boolean mayClose() {
    return within != NEVER
        || possibleEnd != Run.NONE
        || closedAt() != NEVER
        || (steps != null && steps.mayCloseBy(latest));
  }

  private void findEnds(HistoryEvents ends, Trigger trigger, long until) {
    IntArrayList events = ends.between(trigger, triggerTime - desk.tolerance(), until);
    for (int i = 0; i < events.size() && certainEnd == Run.NONE; i++) {
      Answer afterTrigger = notAfter(trigger.event(), events.getInt(i));
      if (afterTrigger != Answer.NO && possibleEnd == Run.NONE) {
        possibleEnd = events.getInt(i);
      }
      if (afterTrigger == Answer.YES) {
        certainEnd = events.getInt(i);
      }
    }
  }

  /** By the clocks where they can tell, else by happened-before. */
  private Answer notAfter(int event, int other) {
    long lead = run.recordedAt(other) - run.recordedAt(event);
    if (Math.abs(lead) > desk.tolerance()) {
      return Answer.of(lead > 0);
    }
    if (event == other || desk.order().before(event, other)) {
      return Answer.YES;
    }
    return desk.order().before(other, event) ? Answer.NO : Answer.MAYBE;
  }
}
