package io.causeline.verifier;

import io.causeline.rules.Clause;
import io.causeline.rules.Rule;
import io.causeline.rules.Selector;
import io.causeline.verifier.KeyIndex.Slice;
import io.causeline.verifier.Matcher.Match;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the triggers of one rule, working back through its sequence from the last event. */
final class Triggers {
  final Matcher last;
  private final Rule rule;

  /** The sequence's other selectors, the latest first. */
  private final List<Candidates> earlier = new ArrayList<>();

  Triggers(Kinds kinds, Rule rule) {
    this.rule = rule;
    last = new Matcher(kinds, rule.trigger());
    Set<Integer> known = new HashSet<>(rule.trigger().alwaysBound());
    for (int i = rule.when().size() - 2; i >= 0; i--) {
      Selector selector = rule.when().get(i);
      earlier.add(new Candidates(kinds, selector, rule.variables().size(), known));
      known.addAll(selector.alwaysBound());
    }
  }

  /** The event's triggers: one for each set of values. */
  List<Trigger> at(int event, Desk desk) {
    List<Match> matches = last.matches(event, new Object[rule.variables().size()]);
    if (earlier.isEmpty() && matches.size() == 1) {
      Match only = matches.get(0);
      Answer real = only.condition();
      return real == Answer.NO ? List.of() : List.of(new Trigger(event, only.bindings(), real));
    }
    return new Search(event, desk, true).from(matches);
  }

  /** Those that it would have if any earlier event could be ordered before it, as beside a loss. */
  List<Trigger> possibleAt(int event, Desk desk) {
    return new Search(event, desk, false)
        .from(last.matches(event, new Object[rule.variables().size()]));
  }

  private final class Search {
    final Map<List<@Nullable Object>, Trigger> found = new LinkedHashMap<>();
    private final List<Match> path = new ArrayList<>();
    private final List<Integer> earlierEvents = new ArrayList<>();
    private final int trigger;
    private final Desk desk;
    private final boolean needsOrder;

    Search(int trigger, Desk desk, boolean needsOrder) {
      this.trigger = trigger;
      this.desk = desk;
      this.needsOrder = needsOrder;
    }

    List<Trigger> from(List<Match> matches) {
      matches.forEach(match -> extend(trigger, match));
      return List.copyOf(found.values());
    }

    void extend(int event, Match match) {
      path.add(match);
      if (path.size() > earlier.size()) {
        finish(match.bindings());
      } else {
        Candidates next = earlier.get(path.size() - 1);
        long latest = desk.run().time(event) + (needsOrder ? 0 : desk.tolerance());
        Slice slice = next.between(match.bindings(), Long.MIN_VALUE, latest);
        for (int i = slice.to() - 1; i >= slice.from() && !isFound(match); i--) {
          int candidate = next.event(i);
          for (Match longer : next.matcher.matches(candidate, match.bindings())) {
            if (!isFound(longer)
                && inTime(path.size(), candidate, event) != Answer.NO
                && (needsOrder ? desk.order().before(candidate, event) : candidate != event)) {
              earlierEvents.add(candidate);
              extend(candidate, longer);
              earlierEvents.remove(earlierEvents.size() - 1);
            }
          }
        }
      }
      path.remove(path.size() - 1);
    }

    /** Whether an event, so many places before the trigger, is followed soon enough by the next. */
    private Answer inTime(int places, int event, int next) {
      long within = rule.thenMicros().get(earlier.size() - places);
      long apart = desk.run().apart(event, next, desk.tolerance());
      return within == Clause.NONE ? Answer.YES : Answer.atMost(apart, within, desk.tolerance());
    }

    /** True if every variable has its value, and those values are known to make a trigger. */
    private boolean isFound(Match match) {
      List<@Nullable Object> values = Arrays.asList(match.bindings());
      Trigger known = found.get(values);
      return known != null
          && known.real() == Answer.YES
          && !values.subList(0, rule.whenVariableCount()).contains(null);
    }

    /** Conditions wait until now, because they may read what an earlier event binds. */
    private void finish(@Nullable Object[] bindings) {
      Answer real = Answer.YES;
      for (Match match : path) {
        real = real.and(match.condition(bindings));
      }
      for (int at = 0, next = trigger; at < earlierEvents.size(); next = earlierEvents.get(at++)) {
        real = real.and(inTime(at + 1, earlierEvents.get(at), next));
      }
      if (real != Answer.NO) {
        var made = new Trigger(trigger, bindings, real, List.copyOf(earlierEvents));
        found.merge(made.values(), made, (old, now) -> old.real() == Answer.YES ? old : now);
      }
    }
  }
}
