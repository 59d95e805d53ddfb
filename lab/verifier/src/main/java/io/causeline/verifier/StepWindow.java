package io.causeline.verifier;

import io.causeline.truth.EventKind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The steps that a clause's actor begins after one trigger, counted across its incarnations. */
final class StepWindow {
  private final Desk desk;
  private final Run run;
  private final int trigger;
  private final int allowed;
  private final long latest;
  private final IntArrayList lives;

  /** No step before this time can close the window, whatever the order. */
  private final long safeUntil;

  /** A window for each life, if the lives have no one count. Otherwise it is empty. */
  private final List<StepWindow> apart;

  private @Nullable IntArrayList counted;

  StepWindow(Desk desk, int trigger, int allowed, long latest, IntArrayList actorLives) {
    this.desk = desk;
    run = desk.run();
    this.trigger = trigger;
    this.allowed = allowed;
    this.latest = latest;
    lives = actorLives;
    lives.removeIf(
        (IntPredicate)
            life ->
                run.time(run.laneEnd(life) - 1) < run.time(trigger)
                    || run.time(run.laneFirst[life]) > latest);
    IntArrayList byClock = stepsFrom(life -> run.firstAt(life, run.time(trigger)));
    safeUntil = byClock.size() > allowed ? run.time(byClock.getInt(allowed)) : Long.MAX_VALUE;
    apart =
        ambiguous()
            ? lives
                .intStream()
                .mapToObj(
                    life -> new StepWindow(desk, trigger, allowed, latest, IntArrayList.of(life)))
                .toList()
            : List.of();
  }

  /** True if several actors share the name, or incarnations overlap: then no count is the count. */
  private boolean ambiguous() {
    for (int i = 1; i < lives.size(); i++) {
      int earlier = lives.getInt(i - 1);
      int later = lives.getInt(i);
      if (!run.sameActor(earlier, later)
          || !desk.order().before(run.laneEnd(earlier) - 1, run.laneFirst[later])) {
        return true;
      }
    }
    return false;
  }

  Answer contains(int event) {
    if (!apart.isEmpty()) {
      return containsByEveryCount(event);
    }
    int closing = run.time(event) + desk.tolerance() < safeUntil ? Run.NONE : closingStep();
    if (closing == Run.NONE) {
      return Answer.YES;
    }
    if (!run.onStrand(event)) {
      return Answer.of(desk.order().before(event, closing));
    }
    long lead = run.time(closing) - run.time(event);
    return Math.abs(lead) <= desk.tolerance() ? Answer.MAYBE : Answer.of(lead > 0);
  }

  /**
   * An event is outside after too many steps of its own life, and inside if no actor took so many.
   */
  private Answer containsByEveryCount(int event) {
    int own = run.laneOwner[run.lane(event)];
    if (apart.stream().anyMatch(it -> it.lives.contains(own) && it.contains(event) == Answer.NO)) {
      return Answer.NO;
    }
    return mayCloseBy(run.time(event) + desk.tolerance()) ? Answer.MAYBE : Answer.YES;
  }

  /** For lives that have no one count: whether those of one actor had too many steps by a time. */
  boolean mayCloseBy(long time) {
    return !apart.isEmpty()
        && lives.intStream().anyMatch(life -> stepsOfActor(life, time) > allowed);
  }

  private long stepsOfActor(int life, long until) {
    return apart.stream()
        .filter(other -> run.sameActor(life, other.lives.getInt(0)))
        .flatMapToInt(other -> other.steps().intStream())
        .filter(step -> run.time(step) <= until)
        .count();
  }

  /** The receive that begins step N+1, or {@link Run#NONE}. */
  int closingStep() {
    return safeUntil != Long.MAX_VALUE && steps().size() > allowed
        ? steps().getInt(allowed)
        : Run.NONE;
  }

  /**
   * The receives that begin steps 1 to N+1, as far as they were taken in time and have one count.
   */
  IntArrayList steps() {
    if (counted == null) {
      counted = apart.isEmpty() ? stepsFrom(this::firstAfterTrigger) : new IntArrayList();
    }
    return counted;
  }

  private IntArrayList stepsFrom(IntUnaryOperator firstOfLife) {
    var steps = new IntArrayList();
    for (int i = 0; i < lives.size() && steps.size() <= allowed; i++) {
      int life = lives.getInt(i);
      for (int event = firstOfLife.applyAsInt(life);
          event < run.laneEnd(life) && steps.size() <= allowed && run.time(event) <= latest;
          event++) {
        if (run.kind(event) == EventKind.RECEIVE) {
          steps.add(event);
        }
      }
    }
    return steps;
  }

  /** Gallops, because the answer is usually near and a search costs more the further it goes. */
  private int firstAfterTrigger(int life) {
    IntPredicate after = event -> desk.order().before(trigger, event);
    int low =
        life == run.lane(trigger) ? trigger : desk.horizons().firstToHear(life, run.time(trigger));
    int end = Ranges.first(low, run.laneEnd(life), event -> run.time(event) > latest);
    for (long stride = 1; low < end; stride *= 2) {
      int probe = (int) Math.min(end, low + stride) - 1;
      if (after.test(probe)) {
        return Ranges.first(low, probe, after);
      }
      low = probe + 1;
    }
    return end;
  }
}
