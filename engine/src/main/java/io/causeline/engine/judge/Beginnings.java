package io.causeline.engine.judge;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.state.Row;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The ways in which a {@code when} sequence may have begun before one trigger. Values cost little
 * and orders much. So events are first grouped by the values that they give, and one ordered way is
 * then sought for each group, back from the trigger.
 */
final class Beginnings {
  /** A sequence that takes more events than this leaves its trigger unchecked. */
  private static final int EVENTS_MAX = 60_000;

  private static final int WORK_PER_LINK = 2;

  private final Key key;
  private final Row row;
  private final Orders orders;
  private final Trial trigger;

  /** How many events have been looked at. */
  private int work;

  private int links;

  /** Why the last unknown answer is so. */
  Doubt doubt = Doubt.UNREADABLE;

  /** The events at one place of the sequence that leave the same values, latest first. */
  static final class Group {
    final @Nullable Object[] bindings;
    private final List<Link> links = new ArrayList<>();
    private long earliest = Long.MAX_VALUE;

    private Group(@Nullable Object[] bindings) {
      this.bindings = bindings;
    }
  }

  /** One event, which must follow one of a group unless it is the first. */
  private static final class Link {
    final int cell;
    final Slot slot;
    final Answer matches;
    final @Nullable Group after;
    @Nullable Way way;

    Link(int cell, Slot slot, Answer matches, @Nullable Group after) {
      this.slot = slot;
      this.cell = cell;
      this.matches = matches;
      this.after = after;
    }
  }

  /**
   * Whether the sequence so far leads to an event, and by which cells. If that is unknown, they are
   * events that surely fit their patterns, or none.
   */
  record Way(Answer answer, List<Integer> cells) {
    static final Way EMPTY = new Way(Answer.YES, List.of());

    private List<Integer> andThen(int cell) {
      List<Integer> longer = new ArrayList<>(cells);
      longer.add(cell);
      return longer;
    }
  }

  Beginnings(Key key, Orders orders, Trial trigger) {
    this.key = key;
    this.orders = orders;
    this.trigger = trigger;
    row = key.row;
  }

  int work() {
    return work;
  }

  /** If so, any answer may have left out a way. */
  boolean isOverBudget() {
    return work > EVENTS_MAX;
  }

  /** The groups of the last event before the trigger. With no sequence there is one, of none. */
  Collection<Group> groups() {
    Collection<Group> groups = List.of(new Group(trigger.bindings));
    for (Slot slot : trigger.check.earlier) {
      Map<ValueSet, Group> next = new LinkedHashMap<>();
      for (int use = row.useCount - 1; use >= 0 && !isOverBudget(); use--) {
        if (row.slot(use) == slot.id && mayPrecede(row.clock(row.cellOf(use)), trigger.cell)) {
          add(row.cellOf(use), slot, groups, next);
        }
      }
      groups = next.values();
    }
    return groups;
  }

  private void add(int cell, Slot slot, Collection<Group> groups, Map<ValueSet, Group> next) {
    for (Group group : groups) {
      work++;
      Group after = group.links.isEmpty() ? null : group;
      if (after == null || mayPrecede(after.earliest, cell)) {
        key.forEachMatch(
            cell,
            slot,
            group.bindings,
            (matches, more) -> {
              // One link for each event is within the limit of those.
              key.budget.requireRoomFor(++links - work);
              key.budget.spend(WORK_PER_LINK);
              Group own =
                  next.computeIfAbsent(new ValueSet(more, more.length), unused -> new Group(more));
              own.links.add(new Link(cell, slot, matches, after));
              own.earliest = Math.min(own.earliest, row.clock(cell));
            });
      }
    }
  }

  /** It throws while it waits. */
  Way wayTo(Group group, int later) {
    if (group.links.isEmpty()) {
      return Way.EMPTY;
    }
    Answer best = Answer.NO;
    List<Integer> likely = List.of();
    work += group.links.size() / 8;
    for (Link link : group.links) {
      if (isOverBudget() || !mayPrecede(row.clock(link.cell), later)) {
        continue;
      }
      work++;
      key.budget.spend(1);
      Answer answer = link.matches.and(leadsTo(link, later));
      if (answer != Answer.NO) {
        if (link.way == null) {
          link.way = link.after == null ? Way.EMPTY : wayTo(link.after, link.cell);
        }
        answer = answer.and(link.way.answer);
        if (answer == Answer.YES) {
          return new Way(answer, link.way.andThen(link.cell));
        } else if (likely.isEmpty()
            && answer == Answer.UNKNOWN
            && (link.matches == Answer.YES || lacksOnlyItsOutcome(link, group))
            && (link.after == null || !link.way.cells.isEmpty())) {
          likely = link.way.andThen(link.cell);
        }
        best = best.or(answer);
        if (answer == Answer.UNKNOWN) {
          doubt(key.undecided(link.cell, link.slot));
        }
      }
    }
    return new Way(best, likely);
  }

  /** A handler that a kill has cut short may well have taken its message. */
  private boolean lacksOnlyItsOutcome(Link link, Group group) {
    return key.undecided(link.cell, link.slot) == Doubt.NO_OUTCOME
        && key.ways(link.cell, link.slot).stream()
            .anyMatch(way -> way.bind(group.bindings.clone()) == Answer.YES);
  }

  private boolean mayPrecede(long clock, int later) {
    long early = key.readEarlyBy(trigger.check, clock);
    return clock - early <= row.clock(later) + key.skewSince(row.clock(later));
  }

  private Answer leadsTo(Link link, int later) {
    Answer inTime = orders.followsInTime(trigger.check, link.slot, link.cell, later);
    Answer inOrder = inTime == Answer.NO ? inTime : orders.before(trigger, link.cell, later, null);
    Answer both = inOrder.and(inTime);
    doubt(both != Answer.UNKNOWN ? null : inTime == Answer.YES ? orders.doubt : Doubt.CLOCK);
    return both;
  }

  private void doubt(@Nullable Doubt more) {
    doubt = more == null || doubt == Doubt.UNDECIDED ? doubt : more;
  }
}
