package io.causeline.engine.suggest;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The places where an actor has two requests under way, and goes on after an answer. Which branch
 * is ahead is luck, and worth no rule. What matters is that the next step waits for both answers.
 */
final class Joins {
  /** Each has the next step as its trigger, and looks back to one of the answers. */
  final List<Pair> waits = new ArrayList<>();

  private final FlowTable table;
  private final Set<List<Happening>> acrossBranches = new HashSet<>();

  Joins(FlowTable table, Set<Happening> answers) {
    this.table = table;
    List<Happening> ofActors = table.happenings.stream().filter(it -> it.kind() != null).toList();
    List<Happening> awaited = ofActors.stream().filter(answers::contains).toList();
    Set<List<Happening>> ends = new LinkedHashSet<>();
    for (Happening one : awaited) {
      for (Happening other : awaited.subList(0, awaited.indexOf(one))) {
        if (table.areAwaitedTogether(one, other)) {
          List<Happening> next =
              ofActors.stream().filter(it -> table.isNextAfter(it, one, other)).toList();
          next.forEach(it -> ends.addAll(List.of(List.of(it, one), List.of(it, other))));
          if (!next.isEmpty()) {
            noteBranches(one, other);
          }
        }
      }
    }
    for (List<Happening> each : ends) {
      Pair wait = table.lookingBack(each.get(0), each.get(1));
      if (wait.triggers >= Candidates.TRIGGERS_LEAST
          && wait.isNearlyAll(wait.inTime + wait.reversed)) {
        waits.add(wait);
      }
    }
  }

  private void noteBranches(Happening one, Happening other) {
    List<Happening> ofOther = branch(other, one);
    for (Happening first : branch(one, other)) {
      for (Happening second : ofOther) {
        acrossBranches.add(List.of(first.ofAnybody(), second.ofAnybody()));
        acrossBranches.add(List.of(second.ofAnybody(), first.ofAnybody()));
      }
    }
  }

  /** An answer, and those of its causes that the other answer lacks. */
  private List<Happening> branch(Happening answer, Happening other) {
    return table.happenings.stream()
        .filter(it -> it.equals(answer) || (causes(it, answer) && !causes(it, other)))
        .toList();
  }

  private boolean causes(Happening earlier, Happening later) {
    Pair pair = table.lookingBack(later, earlier);
    return pair.caused > 0 && pair.isNearlyAll(pair.caused);
  }

  /** Whether a pair only says which of two branches was ahead. */
  boolean isLuck(Pair pair) {
    return acrossBranches.contains(List.of(pair.trigger.ofAnybody(), pair.other.ofAnybody()));
  }
}
