package io.causeline.verifier;

import io.causeline.report.Report;
import io.causeline.rules.Clause;
import io.causeline.rules.Relation;
import io.causeline.truth.EventKind;
import io.causeline.truth.Surroundings;
import io.causeline.verifier.Inquiry.Breach;
import io.causeline.verifier.Matcher.Match;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/** Works out what a true report's chain must hold, and says what it lacks. */
final class ChainDuties {
  private static final int EVENTS_MAX = 1_000;

  /** A chain may stop at a cause that is this much older than its trigger. */
  private static final long KEPT_MICROS = 10_000_000;

  /** A report grows by the matching events that turn up this long after it was settled. */
  private static final long GROWTH_MICROS = 10_000_000;

  /** A chain shows this many of the matches that are unordered or late, and may gain as many. */
  private static final int MATCHES_SHOWN = 3;

  private final Report report;
  private final Chain chain;
  private final Inquiry inquiry;
  private final Desk desk;
  private final OwedCauses owed;
  private final Run run;
  private final LongPredicate mayBeLost;
  private final int trigger;
  private final List<String> lacking = new ArrayList<>();

  /** {@code mayBeLost} says whether records of a time may never have reached the monitors. */
  ChainDuties(
      Report report,
      Chain chain,
      Inquiry inquiry,
      Desk desk,
      OwedCauses owed,
      LongPredicate mayBeLost) {
    this.owed = owed;
    this.report = report;
    this.chain = chain;
    this.inquiry = inquiry;
    this.desk = desk;
    this.mayBeLost = mayBeLost;
    run = desk.run();
    trigger = inquiry.trigger.event();
  }

  /** {@code statedAt} is when the report says that it was settled. */
  List<String> lacking(Breach breach, long statedAt) {
    Clause clause = inquiry.plan.clause();
    IntSet causes = requireCauses(trigger, run.time(trigger));
    if (clause.isNever()) {
      return lacking;
    } else if (clause.relation() == Relation.CONCURRENT_WITH) {
      requireCauses(breach.partner(), breach.settledAt());
    } else if (breach.certain() && clause.negated()) {
      requireForbiddenPaths(clause, breach.settledAt());
    } else if (breach.certain() && clause.relation().backward()) {
      requireUnordered(causes);
    } else if (breach.certain()) {
      requireWayToActor(breach.settledAt());
      requireLate(breach.settledAt(), statedAt);
    }
    return lacking;
  }

  /**
   * An aside, a thread's beginning and a start that nothing spawned need not be shown. Returns the
   * causes.
   */
  private IntSet requireCauses(int anchor, long asOf) {
    // A report stays complete when it grows by a match whose causes are cut short.
    boolean claimsAll =
        report.complete()
            && (anchor == trigger
                || report.events().stream()
                    .noneMatch(
                        event -> event.causesCutShort() && chain.event(event.id()) == anchor));
    IntSet linked = chain.leadingTo(anchor);
    return owed.of(
        anchor,
        (cause, effect) -> {
          // Another path may show the write of a read that the monitors cannot link to it.
          if (run.isExit(cause)) {
            return chain.leadingTo(effect).contains((int) cause);
          }
          boolean optional =
              run.kind(cause) == EventKind.ASIDE
                  || run.kind(cause) == EventKind.THREAD
                  || (run.kind(cause) == EventKind.START && run.link[cause] == Run.NONE);
          boolean isShown = optional || linked.contains((int) cause);
          if (!isShown && (claimsAll || !precedesUnlinkedRead(cause))) {
            lackUnlessCut(cause, asOf, "a cause of " + desk.fields().describe(anchor), claimsAll);
          }
          return isShown;
        });
  }

  /** A chain may leave out a polling thread's earlier reads. */
  private boolean precedesUnlinkedRead(int event) {
    for (int later = event + 1; later < run.laneEnd(run.lane(event)); later++) {
      if (run.kind(later) == EventKind.RECEIVE) {
        break;
      } else if (run.kind(later) == EventKind.JOIN
          && run.link[later] != Run.NONE
          && run.isExit(run.link[later])) {
        return true;
      }
    }
    return false;
  }

  private void requireUnordered(IntSet causesOfTrigger) {
    long from = inquiry.window.earliest + run.longestConfirmation + 2 * desk.tolerance();
    long to = run.time(trigger) + GROWTH_MICROS - desk.tolerance();
    IntPredicate unordered =
        event ->
            isMatch(event)
                && inquiry.matches(event).stream()
                    .noneMatch(match -> inquiry.related(event, match));
    IntPredicate inReach = event -> run.time(event) >= from && run.time(event) <= to;
    int[] shown = shown(unordered);
    // A match that is not among those shown may still be in the chain, as part of some path.
    Arrays.stream(shown)
        .filter(inReach)
        .forEach(event -> requireCauses(event, Math.max(run.time(event), run.time(trigger))));
    requireAssumption(chain.events().filter(inReach.and(unordered)).toArray(), causesOfTrigger);
    requireNearest(
        from,
        to,
        unordered,
        run.time(trigger),
        "a matching event that is not ordered before the trigger");
    requireCounted();
    if (shown.length > 2 * MATCHES_SHOWN
        && shown.length > 2 * MATCHES_SHOWN + withUnknownOrder(shown)) {
      lacking.add("it shows " + shown.length + " matches that are not ordered before the trigger");
    }
  }

  /**
   * Counts the matches, up to three, of which the monitors cannot tell whether they are ordered.
   * They show as many more.
   */
  private long withUnknownOrder(int[] matches) {
    int[] openEnds = IntStream.concat(exitsThatMayBeRead(), endsWithNamesakes()).toArray();
    return Arrays.stream(matches)
        .filter(match -> Arrays.stream(openEnds).anyMatch(end -> leads(match, end)))
        .limit(MATCHES_SHOWN)
        .count();
  }

  /** The last event of each life that may go on in a namesake in the trigger's past. */
  private IntStream endsWithNamesakes() {
    return IntStream.range(0, run.laneOwner.length)
        .filter(life -> run.laneOwner[life] == life)
        .filter(
            life ->
                desk.lives()
                    .withId(run.actorId(life))
                    .intStream()
                    .filter(
                        other -> other != life && run.actorKind(other).equals(run.actorKind(life)))
                    .anyMatch(other -> leads(run.laneFirst[other], trigger)))
        .map(life -> run.laneEnd(life) - 1);
  }

  /** Each may be the crossing that the trigger's past has read. */
  private IntStream exitsThatMayBeRead() {
    long lastRead =
        IntStream.range(0, run.size)
            .filter(event -> run.received(event) != Run.NONE && run.isExit(run.received(event)))
            .filter(read -> leads(read, trigger))
            .mapToLong(run::time)
            .max()
            .orElse(Long.MIN_VALUE);
    return IntStream.range(0, run.size)
        .filter(event -> run.isExit(event) && run.time(event) - desk.tolerance() <= lastRead);
  }

  private boolean leads(int event, int later) {
    return event == later || desk.order().before(event, later);
  }

  /** Too few counted, and the chain must show each of them. */
  private void requireCounted() {
    Set<Object> units = new HashSet<>();
    for (int event : shown(inquiry::mayCount)) {
      inquiry.matches(event).forEach(match -> units.add(inquiry.unit(event, match)));
    }
    for (int event : inquiry.counted()) {
      if (inquiry.matches(event).stream()
              .noneMatch(match -> units.contains(inquiry.unit(event, match)))
          && !isFull()
          && !mayBeLost.test(run.time(event))) {
        lack(event, "a match that counted");
      }
    }
  }

  /** The report's matches that pass a test. */
  private int[] shown(IntPredicate test) {
    return report.matches().stream()
        .mapToInt(chain::event)
        .filter(event -> event != Run.NONE && test.test(event))
        .distinct()
        .toArray();
  }

  private boolean isMatch(int event) {
    return event != trigger
        && inquiry.plan.targets().matcher.test(event, inquiry.trigger.bindings()) == Answer.YES;
  }

  /**
   * Something outside the process may have ordered an earlier match before the trigger. If a root
   * came after that match, the report must not page either.
   */
  private void requireAssumption(int[] unordered, IntSet causesOfTrigger) {
    if (inquiry.plan.clause().relation() != Relation.PRECEDED_BY) {
      return;
    }
    long latestRoot =
        causesOfTrigger
            .intStream()
            .filter(
                cause ->
                    chain.holds(cause)
                        && run.isSend(cause)
                        && run.life(cause) == Run.NONE
                        && isTimedRoot(cause))
            .mapToLong(run::time)
            .max()
            .orElse(Long.MIN_VALUE);
    boolean isNamed = report.assumptions().contains("no outside order");
    for (int event : unordered) {
      if (chain.holds(event)
          && (!isNamed || report.pages())
          && run.recordedAt(event) + desk.tolerance() < (isNamed ? latestRoot : run.time(trigger))
          && !mayBeLost.test(run.time(event))
          && !desk.order().before(event, trigger)) {
        lack(event, "the assumption that nothing outside ordered the trigger after");
        return;
      }
    }
  }

  /** A built-in send has no record, so the monitors do not know its time. */
  private boolean isTimedRoot(int send) {
    var causes = new IntArrayList();
    run.forEachCause(send, causes::add);
    return !desk.fields().typeOf(send).builtIn()
        && run.surroundings(send) != Surroundings.STREAM
        && causes.intStream().allMatch(cause -> run.kind(cause) == EventKind.THREAD);
  }

  /** Where namesakes have no one count of steps, the count of any may close the window. */
  private void requireLate(long settledAt, long statedAt) {
    StepWindow steps = inquiry.window.steps;
    boolean closedEarly = steps != null && steps.mayCloseBy(statedAt + desk.tolerance());
    requireNearest(
        settledAt,
        (closedEarly ? Math.min(statedAt, settledAt) : settledAt)
            + GROWTH_MICROS
            - desk.tolerance(),
        event -> inquiry.window.contains(event) != Answer.YES || !inquiry.mayCount(event),
        settledAt,
        "a matching event that came late");
  }

  /**
   * A match that is {@code wanted} may be left out for three such that are as near to the trigger.
   * One that came after the verdict may also be left out for three that did so too, since the
   * report takes those that turn up first.
   */
  private void requireNearest(
      long from, long to, IntPredicate wanted, long settledAt, String what) {
    int[] shown = shown(wanted);
    IntPredicate afterVerdict = event -> run.recordedAt(event) + desk.tolerance() >= settledAt;
    boolean grownFully = Arrays.stream(shown).filter(afterVerdict).count() >= MATCHES_SHOWN;
    long reach =
        Arrays.stream(shown)
                .mapToLong(this::distance)
                .sorted()
                .skip(MATCHES_SHOWN - 1)
                .findFirst()
                .orElse(Window.NEVER)
            - 2 * desk.tolerance()
            - 1;
    long time = run.time(trigger);
    if (reach < 0 || isFull() || Math.max(from, time - reach) > Math.min(to, time + reach)) {
      return;
    }
    boolean forward = inquiry.plan.clause().relation().forward();
    for (int event : matching(Math.max(from, time - reach), Math.min(to, time + reach))) {
      if (!chain.holds(event)
          && !mayBeLost.test(run.time(event))
          && !(grownFully && afterVerdict.test(event))
          && (forward ? inquiry.window.contains(event) == Answer.NO : wanted.test(event))) {
        lack(event, what);
        return;
      }
    }
  }

  private long distance(int event) {
    return Math.abs(run.time(event) - run.time(trigger));
  }

  /**
   * A pattern that gives no id still says where to look. Under a bare {@code any}, a send must be
   * followed to a receiver.
   */
  private void requireWayToAnyNamed(IntSet reached, long settledAt) {
    IntPredicate named =
        life ->
            life != Run.NONE
                && inquiry.plan.senders().stream()
                    .anyMatch(actor -> actor.admits(life, inquiry.trigger.bindings()));
    boolean ownActor =
        run.life(trigger) != Run.NONE
            && inquiry.plan.senders().stream()
                .anyMatch(
                    actor ->
                        !(actor.isBareAny() && run.isSend(trigger))
                            && actor.admits(run.life(trigger), inquiry.trigger.bindings()));
    if (ownActor || reached.intStream().anyMatch(event -> named.test(run.life(event)))) {
      return;
    }
    int step = firstStepCaused(named, settledAt - desk.tolerance());
    if (step != Run.NONE && !mayBeLost.test(run.time(step))) {
      lackUnlessCut(step, settledAt, "the path from the trigger to the actor");
    }
  }

  private void requireWayToActor(long settledAt) {
    IntSet reached = chain.reachedFrom(trigger);
    StepWindow window = inquiry.window.steps;
    if (window == null) {
      requireWayToAnyNamed(reached, settledAt);
      return;
    }
    int[] steps = window.steps().intStream().limit(inquiry.plan.clause().withinSteps()).toArray();
    for (int i = 0; i < steps.length && run.time(steps[i]) + desk.tolerance() < settledAt; i++) {
      if (mayBeLost.test(run.time(steps[i]))) {
        return;
      } else if (!chain.holds(steps[i])) {
        lackUnlessCut(steps[i], settledAt, "step " + (i + 1) + " after the trigger");
      } else if (i == 0 && !reached.contains(steps[0]) && !hasCloseHandOver(steps[0])) {
        lackUnlessCut(trigger, settledAt, "the path to step 1 from the trigger");
      }
    }
  }

  /** A path may run through a hand-over that the monitors' clocks are too coarse to show. */
  private boolean hasCloseHandOver(int step) {
    return !report.complete()
        && Arrays.stream(run.handOvers.packed())
            .anyMatch(
                pair -> {
                  long begun = run.time((int) pair);
                  return begun - run.time(Pairs.left(pair)) <= 2 * desk.tolerance()
                      && begun >= run.time(trigger)
                      && begun <= run.time(step);
                });
  }

  private int firstStepCaused(IntPredicate lives, long until) {
    var seen = new IntOpenHashSet();
    var queue = IntArrayList.of(trigger);
    IntConsumer visit =
        effect -> {
          if (run.time(effect) < until && !run.isExit(effect) && seen.add(effect)) {
            queue.add(effect);
          }
        };
    for (int i = 0; i < queue.size() && i < EVENTS_MAX; i++) {
      int event = queue.getInt(i);
      if (run.kind(event) == EventKind.RECEIVE && lives.test(run.life(event))) {
        return event;
      }
      run.forEachEffect(event, visit);
    }
    return Run.NONE;
  }

  private void requireForbiddenPaths(Clause clause, long settledAt) {
    boolean backward = clause.relation().backward();
    IntSet linked = backward ? chain.leadingTo(trigger) : chain.reachedFrom(trigger);
    Set<Object> shown = new HashSet<>();
    Set<Object> joined = new HashSet<>();
    int unjoined = trigger;
    for (String id : report.matches()) {
      int event = chain.event(id);
      for (Match match : event == Run.NONE ? List.<Match>of() : inquiry.matches(event)) {
        if (inquiry.counts(event, match) != Answer.NO) {
          shown.add(inquiry.unit(event, match));
          if (linked.contains(event)) {
            joined.add(inquiry.unit(event, match));
          } else if (run.time(event) <= run.time(unjoined)) {
            unjoined = event;
          }
        }
      }
    }
    if (shown.size() < clause.count() && !isFull()) {
      lacking.add("it shows " + shown.size() + " of " + clause.count() + " forbidden events");
    } else if (joined.size() < clause.count()) {
      lackUnlessCut(unjoined, settledAt, "the path of the forbidden order from");
    }
  }

  private int[] matching(long from, long to) {
    return inquiry
        .plan
        .targets()
        .matching(inquiry.trigger.bindings(), from, to)
        .intStream()
        .filter(event -> event != trigger)
        .toArray();
  }

  private boolean isFull() {
    return !report.complete() && report.events().size() >= EVENTS_MAX;
  }

  private void lackUnlessCut(int event, long asOf, String what) {
    lackUnlessCut(event, asOf, what, report.complete());
  }

  private void lackUnlessCut(int event, long asOf, String what, boolean claimsAll) {
    // Agents record most sends only as part of their step, so those expire with it.
    int recorded = event;
    while (run.kind(recorded) == EventKind.SEND) {
      recorded--;
    }
    boolean expired = run.time(recorded) < asOf - KEPT_MICROS + desk.tolerance();
    if (claimsAll || !(expired || isFull() || mayBeLostWithItsRecord(event))) {
      lack(event, what);
    }
  }

  /** A send with no record of its own hangs on the latest record of its lane. */
  private boolean mayBeLostWithItsRecord(int event) {
    for (int at = event; !mayBeLost.test(run.time(at)); at--) {
      if (run.kind(at) != EventKind.SEND || isSurelyRecorded(at)) {
        return false;
      }
    }
    return true;
  }

  private boolean isSurelyRecorded(int send) {
    boolean ofThread = run.kind(run.laneFirst[run.lane(send)]) == EventKind.THREAD;
    return send == trigger
        || (ofThread
            && (!desk.fields().typeOf(send).builtIn() || run.kind(send - 1) == EventKind.THREAD))
        || (!inquiry.plan.clause().isNever()
            && !inquiry
                .plan
                .targets()
                .matcher
                .matches(send, new Object[inquiry.trigger.bindings().length])
                .isEmpty());
  }

  private void lack(int event, String what) {
    lacking.add("it lacks " + what + ": " + desk.fields().describe(event));
  }
}
