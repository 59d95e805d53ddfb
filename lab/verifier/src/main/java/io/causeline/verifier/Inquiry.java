package io.causeline.verifier;

import io.causeline.rules.Clause;
import io.causeline.rules.Relation;
import io.causeline.verifier.KeyIndex.Slice;
import io.causeline.verifier.Matcher.Match;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Judges one clause for one trigger. */
final class Inquiry {
  /** With more candidates than this, walking the trigger's causes or effects may be cheaper. */
  private static final int CANDIDATES_WORTH_A_WALK = 8;

  final ClausePlan plan;
  final Trigger trigger;
  final Window window;
  final Desk desk;
  private final Run run;
  private final Clause clause;

  /** One event for each unit that certainly counted, once {@link #breaches} has run. */
  private final Map<Object, Integer> certain = new HashMap<>();

  /** The events of the {@code unless} that were found to cancel a match. */
  private final IntArrayList excusing = new IntArrayList(0);

  /**
   * A way in which the clause is, or may be, broken.
   *
   * @param certain false if a report of it is neither required nor false
   * @param partner the other event of a concurrent pair, else {@link Run#NONE}
   */
  record Breach(boolean certain, long settledAt, int partner) {}

  Inquiry(ClausePlan plan, Trigger trigger, Desk desk) {
    this.plan = plan;
    this.trigger = trigger;
    this.desk = desk;
    run = desk.run();
    clause = plan.clause();
    window = new Window(plan, trigger, desk);
  }

  /** Empty if the clause holds or stays open for good. Only concurrency has more than one. */
  List<Breach> breaches() {
    if (clause.isNever()) {
      return List.of(breach(Answer.YES, run.time(trigger.event()), Run.NONE));
    }
    Slice slice = plan.targets().between(trigger.bindings(), window.earliest, window.latest);
    if (clause.relation() == Relation.CONCURRENT_WITH) {
      return concurrentPairs(slice);
    }
    boolean backward = clause.relation().backward();
    certain.clear();
    Set<Object> possible = new HashSet<>();
    long settledAt = run.time(trigger.event());
    int[] walked = walk(slice.to() - slice.from());
    int candidates = walked == null ? slice.to() - slice.from() : walked.length;
    for (int i = 0; i < candidates && certain.size() < clause.count(); i++) {
      int place = backward ? candidates - 1 - i : i;
      int event = walked == null ? plan.targets().event(slice.from() + place) : walked[place];
      if (window.steps != null && isBeyondSteps(window.steps, event)) {
        break;
      }
      for (Match match : matches(event)) {
        Object unit = unit(event, match);
        Answer counts = certain.containsKey(unit) ? Answer.NO : counts(event, match);
        if (counts != Answer.NO) {
          possible.add(unit);
        }
        if (counts == Answer.YES) {
          certain.put(unit, event);
          settledAt = Math.max(settledAt, run.time(event));
        }
      }
    }
    Answer enough =
        certain.size() >= clause.count()
            ? Answer.YES
            : possible.size() >= clause.count() ? Answer.MAYBE : Answer.NO;
    Answer broken = clause.negated() ? enough : enough.not();
    if (broken != Answer.NO && !clause.negated() && !backward) {
      settledAt = window.closedAt();
      if (settledAt == Window.NEVER) {
        broken = window.mayClose() ? Answer.MAYBE : Answer.NO;
      }
    }
    return broken == Answer.NO ? List.of() : List.of(breach(broken, settledAt, Run.NONE));
  }

  /** As {@link Verdict.Violated#ownEvents}, for one of the {@link #breaches}. */
  List<Verdict.OwnEvent> ownEvents(Breach breach) {
    Set<Integer> events = new TreeSet<>(trigger.earlier());
    events.add(trigger.event());
    if (breach.partner() != Run.NONE) {
      events.add(breach.partner());
    } else if (clause.negated()) {
      events.addAll(counted());
    } else {
      events.addAll(excusing);
      events.addAll(window.closingEvents());
    }
    return events.stream().map(it -> new Verdict.OwnEvent(run.nodeName(it), run.time(it))).toList();
  }

  /** The events that certainly counted, one for each unit, after a call of {@link #breaches}. */
  Collection<Integer> counted() {
    return certain.values();
  }

  /**
   * The trigger's causes or effects that may match, in order of time. Null if the clause is of
   * another relation, or if they are more than its candidates. A clause with no key has millions.
   */
  private int @Nullable [] walk(int candidates) {
    boolean backward = clause.relation() == Relation.CAUSED_BY;
    if (candidates <= CANDIDATES_WORTH_A_WALK
        || !(backward || clause.relation() == Relation.CAUSES)) {
      return null;
    }
    var seen = new IntOpenHashSet();
    var pending = IntArrayList.of(trigger.event());
    IntConsumer visit =
        event -> {
          long time = run.time(event);
          if (time >= window.earliest && time <= window.latest && seen.add(event)) {
            pending.push(event);
          }
        };
    while (!pending.isEmpty()) {
      if (seen.size() > candidates) {
        return null;
      } else if (backward) {
        run.forEachCause(pending.popInt(), visit);
      } else {
        run.forEachEffect(pending.popInt(), visit);
      }
    }
    int[] events = seen.intStream().filter(plan.targets().matcher::mayMatch).toArray();
    IntArrays.quickSort(
        events,
        (one, other) ->
            run.time(one) == run.time(other)
                ? Integer.compare(one, other)
                : Long.compare(run.time(one), run.time(other)));
    return events;
  }

  boolean isStillOpen() {
    return clause.relation().forward()
        && window.closedAt() == Window.NEVER
        && unitsThatMayCount() < clause.count();
  }

  private long unitsThatMayCount() {
    return plan.targets()
        .matching(trigger.bindings(), window.earliest, window.latest)
        .intStream()
        .filter(this::mayCount)
        .boxed()
        .flatMap(event -> matches(event).stream().map(match -> unit(event, match)))
        .distinct()
        .count();
  }

  /** When a forward window closed, or its first match came if that was sooner. */
  long openUntil() {
    long closedAt = window.closedAt();
    for (int event :
        plan.targets().matching(trigger.bindings(), window.earliest, window.latest).toIntArray()) {
      if (mayCount(event)) {
        return Math.min(closedAt, run.time(event));
      }
    }
    return closedAt;
  }

  /** The ways in which an event fits the clause's pattern. No event matches against itself. */
  List<Match> matches(int event) {
    return event == trigger.event() || clause.isNever()
        ? List.of()
        : plan.targets().matcher.matches(event, trigger.bindings());
  }

  /** What a match adds to the count: its event, or its value of the distinct variable. */
  Object unit(int event, Match match) {
    Object value =
        clause.distinctVariable() == Clause.NONE
            ? null
            : match.bindings()[clause.distinctVariable()];
    return value == null ? Integer.valueOf(event) : value;
  }

  boolean mayCount(int event) {
    return matches(event).stream().anyMatch(match -> counts(event, match) != Answer.NO);
  }

  Answer counts(int event, Match match) {
    Answer counts = match.condition();
    counts = counts == Answer.NO ? counts : counts.and(window.contains(event));
    counts = counts == Answer.NO ? counts : counts.and(excused(event, match).not());
    return counts == Answer.NO || !related(event, match) ? Answer.NO : counts;
  }

  /** Whether the event stands to the trigger as the clause's relation says. */
  boolean related(int event, Match match) {
    Order order = desk.order();
    IntPredicate lanes = passable(event, match.bindings());
    return switch (clause.relation()) {
      case PRECEDED_BY -> leads(event, trigger.event(), lanes, false);
      case CAUSED_BY -> leads(event, trigger.event(), lanes, true);
      case FOLLOWED_BY -> leads(trigger.event(), event, lanes, false);
      case CAUSES -> leads(trigger.event(), event, lanes, true);
      case CONCURRENT_WITH ->
          !order.before(event, trigger.event()) && !order.before(trigger.event(), event);
    };
  }

  private boolean leads(int first, int second, IntPredicate lanes, boolean causal) {
    Order order = desk.order();
    return (causal ? order.causes(first, second, lanes) : order.before(first, second, lanes))
        || (!plan.through().isEmpty() && CrossingPaths.join(run, first, second, lanes, causal));
  }

  private boolean isBeyondSteps(StepWindow steps, int event) {
    return !matches(event).isEmpty()
        && steps.contains(event) == Answer.NO
        && steps.closingStep() != Run.NONE
        && run.time(event) > run.time(steps.closingStep()) + desk.tolerance();
  }

  private List<Breach> concurrentPairs(Slice slice) {
    List<Breach> pairs = new ArrayList<>();
    for (int i = slice.from(); i < slice.to(); i++) {
      int event = plan.targets().event(i);
      Answer counts = Answer.NO;
      for (Match match : matches(event)) {
        counts = counts.or(counts(event, match));
      }
      if (counts != Answer.NO) {
        pairs.add(breach(counts, Math.max(run.time(event), run.time(trigger.event())), event));
      }
    }
    return pairs;
  }

  private Breach breach(Answer broken, long settledAt, int partner) {
    return new Breach(broken.and(trigger.real()) == Answer.YES, settledAt, partner);
  }

  /** Whether an event of {@code unless} lies between this one and the trigger. */
  private Answer excused(int event, Match match) {
    Candidates excuses = plan.excuses();
    if (excuses == null) {
      return Answer.NO;
    }
    int first = clause.relation().backward() ? event : trigger.event();
    int second = clause.relation().backward() ? trigger.event() : event;
    Slice slice = excuses.between(match.bindings(), run.time(first), run.time(second));
    Answer excused = Answer.NO;
    for (int i = slice.from(); i < slice.to() && excused != Answer.YES; i++) {
      int between = excuses.event(i);
      Answer matches = excuses.matcher.test(between, match.bindings());
      if (matches != Answer.NO
          && desk.order().before(first, between)
          && desk.order().before(between, second)) {
        excused = excused.or(matches);
        excusing.add(between);
      }
    }
    return excused;
  }

  IntPredicate passable(int event, @Nullable Object[] bindings) {
    if (plan.through().isEmpty()) {
      return Order.ANY_LANE;
    }
    int eventLane = run.lane(event);
    int triggerLane = run.lane(trigger.event());
    return lane -> {
      int life = run.laneOwner[lane];
      if (lane == eventLane
          || lane == triggerLane
          || run.isDeadLetters(lane)
          || run.sameActor(life, run.laneOwner[eventLane])
          || run.sameActor(life, run.laneOwner[triggerLane])) {
        return true;
      }
      for (ActorFilter actor : plan.through()) {
        if (actor.admits(life, bindings)) {
          return true;
        }
      }
      return false;
    };
  }
}
