package io.causeline.engine.judge;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.plan.Way;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.state.Row;
import io.causeline.rules.Clause;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the values of the {@code when} variables with which an event is a trigger. */
final class Trials {
  private final Key key;
  private final Row row;
  private final Orders orders;
  private final Absence absence;
  private final List<Trial> found = new ArrayList<>();
  private Set<ValueSet> seen = new HashSet<>();

  /** Values that may be a trigger's. They leave no doubt once another way shows that they are. */
  private final Map<ValueSet, Doubt> unsure = new LinkedHashMap<>();

  /** Those of them whose events were all seen, so that only their order is unknown. */
  private final Map<ValueSet, Trial> unordered = new LinkedHashMap<>();

  /** Values whose events are surely not in order. */
  private final Map<ValueSet, Trial> refuted = new LinkedHashMap<>();

  /** Why there may be more values than were found. */
  @Nullable Doubt doubt;

  /** How many events have been looked at. */
  long work;

  Trials(Key key, Orders orders, Absence absence) {
    this.absence = absence;
    this.key = key;
    this.orders = orders;
    row = key.row;
  }

  /** The list is good until the next call. */
  List<Trial> of(Check check, int use) {
    found.clear();
    if (!unordered.isEmpty() || !refuted.isEmpty()) {
      unordered.clear();
      refuted.clear();
    }
    doubt = null;
    if (!check.needsValues && !row.useIs(use, Use.UNSURE)) {
      found.add(new Trial(row, check, use, Trial.NO_VALUES, List.of()));
      return found;
    }
    int cell = row.cellOf(use);
    seen = seen.isEmpty() ? seen : new HashSet<>();
    unsure.clear();
    List<@Nullable Object[]> ways = new ArrayList<>(1);
    key.forEachOwn(
        check,
        cell,
        (way, bindings) -> {
          ways.add(bindings);
          Trial bare = new Trial(row, check, use, bindings, List.of());
          if (check.hasSeveralWays) {
            extend(bare, way);
          } else if (row.useIs(use, Use.UNSURE)) {
            doubt = Doubt.UNREADABLE;
          } else {
            found.add(bare);
          }
        });
    for (Doubt more : unsure.values()) {
      doubt = Doubt.first(doubt, more);
    }
    if (!check.earlier.isEmpty()
        && (found.isEmpty() || check.hasEarlierVariables || hasUnfound(ways))) {
      doubtUnseenBeginnings(new Trial(row, check, use, Trial.NO_VALUES, List.of()));
    }
    return found;
  }

  /** After {@link #of}: the sequences whose events were all seen, in an order that is unknown. */
  Collection<Trial> unordered() {
    return unordered.values();
  }

  /** The variables in which one of those differs from another. */
  List<Integer> unsureVariables(Trial one) {
    return IntStream.range(0, one.check.rule.whenVariableCount())
        .filter(
            at ->
                unordered().stream()
                    .anyMatch(other -> !Objects.equals(other.bindings[at], one.bindings[at])))
        .boxed()
        .toList();
  }

  /** As {@link #unordered}, for those that are surely out of order. */
  Collection<Trial> refuted() {
    return refuted.values();
  }

  /** Gives all that a trigger could have, however its key's events are ordered. It asks nothing. */
  void inAnyOrder(Check check, int use, Consumer<Trial> action) {
    key.forEachOwn(
        check,
        row.cellOf(use),
        (way, bindings) -> {
          Trial bare = new Trial(row, check, use, bindings, List.of());
          if (!check.hasEarlierVariables) {
            action.accept(bare);
            return;
          }
          for (Beginnings.Group group : new Beginnings(key, orders, bare).groups()) {
            @Nullable Object[] values = group.bindings.clone();
            if (way.bind(values) != Answer.NO) {
              action.accept(new Trial(row, check, use, values, List.of()));
            }
            key.charge(way);
          }
        });
  }

  /** Whether the event fits two alternatives with different values, and not both were found. */
  private boolean hasUnfound(List<@Nullable Object[]> ways) {
    return ways.size() > found.size()
        && ways.stream().map(Arrays::asList).distinct().count() > found.size();
  }

  private void extend(Trial bare, Way own) {
    Beginnings beginnings = new Beginnings(key, orders, bare);
    for (Beginnings.Group group : beginnings.groups()) {
      key.charge(own);
      key.budget.requireTime();
      // The trigger's condition may read variables that only now have values.
      @Nullable Object[] all = group.bindings.clone();
      Answer matches = own.bind(all);
      if (matches == Answer.NO) {
        continue;
      }
      var values = new ValueSet(all, bare.check.rule.whenVariableCount());
      if (seen.contains(values)) {
        continue;
      }
      key.budget.requireRoomFor(found.size() + unsure.size() + refuted.size());
      Beginnings.Way way = beginnings.wayTo(group, bare.cell);
      Answer answer = matches.and(way.answer());
      if (answer == Answer.YES) {
        seen.add(values);
        unsure.remove(values);
        unordered.remove(values);
        refuted.remove(values);
        found.add(new Trial(row, bare.check, bare.use, all, way.cells()));
      } else if (answer == Answer.UNKNOWN) {
        unsure.putIfAbsent(values, beginnings.doubt);
        refuted.remove(values);
        if (matches == Answer.YES && !way.cells().isEmpty()) {
          Trial maybe = new Trial(row, bare.check, bare.use, all, way.cells());
          maybe.sequenceDoubt = beginnings.doubt;
          unordered.putIfAbsent(values, maybe);
        }
      } else if (!unsure.containsKey(values)) {
        refuted.put(values, new Trial(row, bare.check, bare.use, all, List.of()));
      }
    }
    work += beginnings.work();
    doubt = beginnings.isOverBudget() ? Doubt.BUDGET : doubt;
  }

  private void doubtUnseenBeginnings(Trial bare) {
    Check check = bare.check;
    long skew = key.skewSince(0);
    for (Slot slot : check.earlier) {
      long from = key.earliest(check, slot, skew);
      if (slot.lookBack != Clause.FOREVER) {
        from = Math.max(from, bare.clock - slot.lookBack - skew);
      }
      bare.skew = key.skewSince(from);
      doubt = Doubt.first(doubt, absence.ofBeginning(bare, slot, from));
    }
    doubt = doubt != null ? doubt : key.pastInDoubt(check, bare.cell);
  }
}
