package io.causeline.rules;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the clauses whose form lets every loss touch them, and says what form would not. */
public final class LossExposure {
  /** A loss costs a shorter window little, whatever its form. */
  private static final long LONG_MICROS = 60_000_000;

  private LossExposure() {}

  public static List<String> notes(RuleSet rules) {
    List<String> notes = new ArrayList<>();
    for (Rule rule : rules.rules()) {
      if (rule.lookBackMicros(0) == Clause.FOREVER && rule.history() == null) {
        notes.add(
            rule.name()
                + ": after a loss, the last event of a 'then' is unchecked for good wherever the earlier ones were not seen."
                + " Give each 'then' a 'within', or say where a key begins, with 'history from'");
      }
      for (Clause clause : rule.clauses()) {
        String note = note(rule, clause);
        if (note != null) {
          notes.add(rule.name() + ", clause " + clause.number() + ": " + note);
        }
      }
    }
    return notes;
  }

  private static @Nullable String note(Rule rule, Clause clause) {
    History history = rule.history();
    boolean timed = clause.withinMicros() != Clause.NONE;
    if (clause.relation() == Relation.CAUSED_BY
        || clause.withinSteps() != Clause.NONE
        || (timed && clause.withinMicros() < LONG_MICROS)) {
      return null;
    } else if (!clause.relation().backward() && !timed && history != null) {
      return closedByUntil(rule, clause, history);
    } else if (clause.relation().backward() && history == null) {
      return lookBack(rule, clause);
    } else if (clause.relation() == Relation.CONCURRENT_WITH) {
      return "a loss on any node leaves every trigger within "
          + Durations.format(clause.withinMicros())
          + " of it unchecked. Two events that race are rarely far apart: try 'within 5s'";
    }
    return null;
  }

  private static String closedByUntil(Rule rule, Clause clause, History history) {
    String note =
        "a loss on any node leaves every open match unchecked, since it may hide the 'until'."
            + " Give the clause a deadline, as in '"
            + clause.text()
            + " within 1h'";
    Selector until = history.until();
    if (until == null || !meansTheSameFromTheEnd(rule, clause, history)) {
      return note;
    }
    return note
        + ", or look back from the end: 'when "
        + until.text()
        + " must be preceded by "
        + clause.target().text()
        + "'";
  }

  /** Every key must have the trigger, and the end must give all the values that the match needs. */
  private static boolean meansTheSameFromTheEnd(Rule rule, Clause clause, History history) {
    return clause.relation() == Relation.FOLLOWED_BY
        && !clause.negated()
        && clause.count() == 1
        && clause.unless() == null
        && clause.through().isEmpty()
        && rule.when().size() == 1
        && types(rule.trigger()).equals(types(history.from()))
        && rule.trigger().alternatives().stream().allMatch(pattern -> pattern.where() == null)
        && clause.target().everBound().stream()
            .allMatch(it -> it >= rule.whenVariableCount() || history.key().contains(it));
  }

  private static List<String> types(Selector selector) {
    return selector.alternatives().stream().map(it -> it.kind() + " " + it.type()).toList();
  }

  private static String lookBack(Rule rule, Clause clause) {
    String time =
        clause.withinMicros() == Clause.NONE
            ? "for good"
            : "for " + Durations.format(clause.withinMicros());
    String key =
        clause.indexKey().isEmpty() ? "" : "...: " + rule.variables().get(clause.indexKey().get(0));
    return "a loss on any node of the cluster leaves "
        + (clause.negated() ? "every trigger" : "its violations")
        + " unchecked "
        + time
        + ", even for keys that begin after it. Say where a key begins: 'history from any receives First("
        + key
        + ")'";
  }
}
