package io.causeline.engine.match;

import io.causeline.engine.log.Fact;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.match.Ruling.Cause;
import io.causeline.engine.order.Answer;
import io.causeline.engine.order.Search;
import io.causeline.engine.state.Cells;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the values of the {@code when} variables with which an event is a trigger. */
final class Triggers {
  /** A sequence that takes more events and records than this leaves its trigger unchecked. */
  private static final int WORK_MAX = 300_000;

  /** Reading and binding an event costs about this many visits of a search. */
  private static final int WORK_PER_EVENT = 5;

  private final KeyView view;
  private final Routes routes;
  private final Search search;
  private final Coverage coverage;
  private final List<Trial> found = new ArrayList<>();
  private Set<List<@Nullable Object>> seen = new HashSet<>();
  private Set<List<Object>> tried = new HashSet<>();

  /** Holds the doubt that there are more values than were found. */
  final Ruling doubts = new Ruling();

  /** The values with which the event may be a trigger, if the order of its sequence were known. */
  final List<Trial> unproven = new ArrayList<>();

  private long work;
  private long workLimit;

  Triggers(KeyView view, Routes routes, Search search, Coverage coverage) {
    this.view = view;
    this.routes = routes;
    this.search = search;
    this.coverage = coverage;
  }

  long work() {
    return work;
  }

  /** The list is good until the next call. */
  List<Trial> of(Check check, int cell) {
    found.clear();
    unproven.clear();
    doubts.reset(0);
    long clock = view.cells.clock(cell);
    Trial bare = new Trial(check, cell, view.record(cell), clock, Trial.NO_VALUES, List.of());
    if (!check.needsValues) {
      found.add(bare);
      return found;
    }
    Fact fact = view.fact(cell);
    if (fact == null) {
      doubts.doubt(coverage.unknownAt(clock), Cause.LOSS);
      return found;
    }
    if (!seen.isEmpty() || !tried.isEmpty()) {
      seen = new HashSet<>();
      tried = new HashSet<>();
    }
    search.takeObstacle();
    workLimit = work + search.work() + WORK_MAX;
    List<@Nullable Object[]> ways = own(check, fact);
    for (@Nullable Object[] bindings : ways) {
      if (check.earlier.isEmpty() && check.trigger.selector.alternatives().size() == 1) {
        found.add(bare.with(bindings));
      } else {
        extend(bare, fact, bindings, new ArrayList<>(), Answer.YES);
      }
    }
    if (check.earlier.isEmpty()) {
      return found;
    }
    doubts.blame(search.takeObstacle());
    if (!found.isEmpty() && found.size() == knownCount(cell)) {
      unproven.clear();
      doubts.reset(0);
    } else if (found.isEmpty() || check.hasEarlierVariables || hasUnfound(ways)) {
      doubtUnseenBeginnings(check, cell, clock);
    }
    return found;
  }

  /**
   * Notes that the sets of values just found are all that a sequence's trigger has, if that is
   * sure. Once the log has expired, nothing else can show that no other event came before it.
   */
  void rememberCount(Check check, int cell) {
    if (!check.earlier.isEmpty()
        && doubts.doubt == Doubt.NONE
        && !view.cells.is(cell, Cells.SETTLED)) {
      view.cells.setState(cell, found.size());
    }
  }

  private long knownCount(int cell) {
    return view.cells.is(cell, Cells.SETTLED) ? 0 : view.cells.state(cell);
  }

  /** Whether the event fits two alternatives with different values, and not both were found. */
  private boolean hasUnfound(List<@Nullable Object[]> ways) {
    return ways.size() > found.size()
        && ways.stream().map(Arrays::asList).distinct().count() > found.size();
  }

  /** The trial with its values read, for a clause that could be judged without them. */
  @Nullable Trial withValues(Trial trial) {
    if (trial.bindings() != Trial.NO_VALUES) {
      return trial;
    }
    Fact fact = view.fact(trial.cell);
    List<@Nullable Object[]> own = fact == null ? List.of() : own(trial.check, fact);
    return own.isEmpty() ? null : trial.with(own.get(0));
  }

  /** The ways in which the event alone matches the trigger's selector under the key at hand. */
  private List<@Nullable Object[]> own(Check check, Fact fact) {
    List<@Nullable Object[]> ways = new ArrayList<>(1);
    for (Route route : routes.of(fact.vertex())) {
      if (route.slot == check.trigger) {
        @Nullable Object[] bindings = Route.unbound(route.slot.variables);
        if (route.bind(fact.actorId(), fact.values(), bindings) == Answer.YES
            && (route.keyHash(bindings) ^ route.slot.space) == view.key) {
          ways.add(bindings);
        }
      }
    }
    return ways;
  }

  private void extend(
      Trial bare, Fact trigger, @Nullable Object[] bindings, List<Long> earlier, Answer sure) {
    Check check = bare.check;
    long last = earlier.isEmpty() ? Stamp.NONE : earlier.get(earlier.size() - 1);
    if (earlier.size() == check.earlier.size()) {
      // The trigger's condition may read variables that only now have values.
      routes.forEachMatch(
          trigger,
          check.trigger,
          bindings,
          (matches, all) -> {
            List<@Nullable Object> values =
                Arrays.asList(all).subList(0, check.rule.whenVariableCount());
            Answer answer =
                seen.contains(values)
                    ? Answer.NO
                    : sure.and(matches).and(follows(last, bare.record));
            if (answer == Answer.YES) {
              seen.add(values);
              found.add(
                  new Trial(check, bare.cell, bare.record, bare.clock, all, List.copyOf(earlier)));
            } else if (answer == Answer.UNKNOWN) {
              doubts.doubt(coverage.unknownAt(bare.clock), Cause.ORDER);
              unproven.add(bare.with(all));
            }
          });
      return;
    }
    Slot slot = check.earlier.get(earlier.size());
    long latest = latestBefore(bare.clock);
    for (int cell = view.cells.size() - 1; cell >= 0; cell--) {
      if (!view.isOf(cell, slot) || view.cells.clock(cell) > latest) {
        continue;
      }
      work += WORK_PER_EVENT;
      boolean overBudget = work + search.work() > workLimit;
      Fact fact = overBudget ? null : view.fact(cell);
      if (fact == null) {
        doubts.doubt(Doubt.LOST, overBudget ? Cause.BUDGET : Cause.LOSS);
        return;
      }
      routes.forEachMatch(
          fact,
          slot,
          bindings,
          (matches, more) -> {
            Answer answer = sure.and(matches).and(follows(last, fact.vertex().id));
            // What can follow depends only on this event and the values so far.
            if (answer != Answer.NO
                && tried.add(List.of(slot.id, fact.vertex().id, answer, Arrays.asList(more)))) {
              earlier.add(fact.vertex().id);
              extend(bare, trigger, more, earlier, answer);
              earlier.remove(earlier.size() - 1);
            }
          });
    }
  }

  /** The latest clock that an event can have which came before one of this time. */
  private long latestBefore(long clock) {
    return clock + coverage.fall(clock, coverage.clocks.skewSince(clock));
  }

  private Answer follows(long earlier, long later) {
    return earlier == Stamp.NONE ? Answer.YES : search.before(earlier, later, null);
  }

  private void doubtUnseenBeginnings(Check check, int cell, long clock) {
    for (Slot slot : check.earlier) {
      long from = view.earliest(check, slot, coverage.clocks.skewSince(0));
      doubts.doubt(view.unseen(check, slot, from, latestBefore(clock)), Cause.LOSS);
    }
    doubts.doubt(view.pastInDoubt(check, clock), Cause.HISTORY);
    doubts.doubt(view.cells.is(cell, Cells.LATE) ? Doubt.LOST : Doubt.NONE, Cause.LATE);
  }
}
