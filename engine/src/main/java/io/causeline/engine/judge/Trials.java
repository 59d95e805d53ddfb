package io.causeline.engine.judge;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Route;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.state.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the values of the {@code when} variables with which an event is a trigger. */
final class Trials {
  /** A sequence that takes more events than this leaves its trigger unchecked. */
  private static final int EVENTS_MAX = 60_000;

  private final Key key;
  private final Row row;
  private final Orders orders;
  private final List<Trial> found = new ArrayList<>();
  private final List<List<@Nullable Object>> seen = new ArrayList<>();
  private Set<List<Object>> tried = new HashSet<>();
  private long workLimit;

  /** Why the last unknown order between the events of a sequence is so. */
  private Doubt sequenceDoubt = Doubt.UNREADABLE;

  /** Why there may be more values than were found. */
  @Nullable Doubt doubt;

  /** How many events have been looked at. */
  long work;

  Trials(Key key, Orders orders) {
    this.key = key;
    this.orders = orders;
    row = key.row;
  }

  /** The list is good until the next call. */
  List<Trial> of(Check check, int use) {
    found.clear();
    doubt = null;
    if (!check.needsValues && !row.useIs(use, Use.UNSURE)) {
      found.add(new Trial(row, check, use, Trial.NO_VALUES, List.of()));
      return found;
    }
    int cell = row.cellOf(use);
    boolean simple = check.earlier.isEmpty() && check.trigger.selector.alternatives().size() == 1;
    seen.clear();
    sequenceDoubt = Doubt.UNREADABLE;
    tried = tried.isEmpty() ? tried : new HashSet<>();
    workLimit = work + EVENTS_MAX;
    List<@Nullable Object[]> ways = own(check, cell);
    for (@Nullable Object[] bindings : ways) {
      Trial bare = new Trial(row, check, use, bindings, List.of());
      if (!simple) {
        extend(bare, bindings, new ArrayList<>(), Answer.YES);
      } else if (row.useIs(use, Use.UNSURE)) {
        doubt = Doubt.UNREADABLE;
      } else {
        found.add(bare);
      }
    }
    if (!check.earlier.isEmpty()
        && (found.isEmpty() || check.hasEarlierVariables || hasUnfound(ways))) {
      doubtUnseenBeginnings(check, cell);
    }
    return found;
  }

  /** Whether the event fits two alternatives with different values, and not both were found. */
  private boolean hasUnfound(List<@Nullable Object[]> ways) {
    return ways.size() > found.size()
        && ways.stream().map(Arrays::asList).distinct().count() > found.size();
  }

  /** The trial with its values read, for a clause that could be judged without them. */
  Trial withValues(Trial trial) {
    List<@Nullable Object[]> own =
        trial.bindings == Trial.NO_VALUES ? own(trial.check, trial.cell) : List.of();
    return own.isEmpty() ? trial : trial.with(row, own.get(0));
  }

  /** The ways in which the event alone may match the trigger's selector under the key at hand. */
  private List<@Nullable Object[]> own(Check check, int cell) {
    List<@Nullable Object[]> ways = new ArrayList<>(1);
    @Nullable Object[] values = key.values(cell);
    for (Route route : key.plan.routes(key.type(cell))) {
      @Nullable Object[] bindings = key.bindOwn(route, check, values);
      if (bindings != null) {
        ways.add(bindings);
      }
    }
    return ways;
  }

  private void extend(Trial bare, @Nullable Object[] bindings, List<Integer> earlier, Answer sure) {
    Check check = bare.check;
    int last = earlier.isEmpty() ? Row.NO_CELL : earlier.get(earlier.size() - 1);
    if (earlier.size() == check.earlier.size()) {
      // The trigger's condition may read variables that only now have values.
      key.forEachMatch(
          bare.cell,
          check.trigger,
          bindings,
          (matches, all) -> conclude(bare, all, earlier, sure.and(matches)));
      return;
    }
    Slot slot = check.earlier.get(earlier.size());
    long latest = bare.clock + key.skewSince(bare.clock);
    for (int use = row.useCount - 1; use >= 0; use--) {
      int cell = row.cellOf(use);
      if (row.slot(use) != slot.id || row.clock(cell) > latest) {
        continue;
      } else if (++work > workLimit) {
        doubt = Doubt.BUDGET;
        return;
      }
      key.forEachMatch(
          cell,
          slot,
          bindings,
          (matches, more) -> {
            Answer answer = sure.and(matches).and(follows(bare, last, cell));
            // What can follow depends only on this event and the values so far.
            if (answer != Answer.NO
                && (check.earlier.size() == 1
                    || tried.add(List.of(slot.id, cell, answer, Arrays.asList(more))))) {
              earlier.add(cell);
              extend(bare, more, earlier, answer);
              earlier.remove(earlier.size() - 1);
            }
          });
    }
  }

  private void conclude(
      Trial bare, @Nullable Object[] bindings, List<Integer> earlier, Answer sure) {
    List<@Nullable Object> values =
        Arrays.asList(bindings).subList(0, bare.check.rule.whenVariableCount());
    work += seen.size() / 8;
    if (!seen.contains(values)) {
      Answer answer =
          sure.and(
              follows(
                  bare,
                  earlier.isEmpty() ? Row.NO_CELL : earlier.get(earlier.size() - 1),
                  bare.cell));
      if (answer == Answer.YES) {
        seen.add(values);
        found.add(new Trial(row, bare.check, bare.use, bindings, List.copyOf(earlier)));
      } else if (answer == Answer.UNKNOWN && doubt == null) {
        doubt = sequenceDoubt;
      }
    }
  }

  private Answer follows(Trial asker, int earlier, int later) {
    Answer answer =
        earlier == Row.NO_CELL ? Answer.YES : orders.before(asker, earlier, later, null);
    sequenceDoubt = answer == Answer.UNKNOWN ? orders.doubt : sequenceDoubt;
    return answer;
  }

  private void doubtUnseenBeginnings(Check check, int cell) {
    for (Slot slot : check.earlier) {
      long from = key.earliest(check, slot, key.skewSince(0));
      doubt = doubt != null ? doubt : key.unseen(check, cell, slot, from, row.clock(cell));
    }
    doubt = doubt != null ? doubt : key.pastInDoubt(check, row.clock(cell));
  }
}
