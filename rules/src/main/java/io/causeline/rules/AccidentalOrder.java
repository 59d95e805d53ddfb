package io.causeline.rules;

import java.util.ArrayList;
import java.util.List;

/** Finds the clauses that a race can satisfy, since busy shared actors order events by accident. */
public final class AccidentalOrder {
  private static final String ADVICE =
      "any path satisfies plain 'preceded by', so busy shared actors can hide a race."
          + " Name the actors that must carry the news with 'through', or use 'caused by'";

  private AccidentalOrder() {}

  public static List<String> notes(RuleSet rules) {
    List<String> notes = new ArrayList<>();
    for (Rule rule : rules.rules()) {
      for (Clause clause : rule.clauses()) {
        if (clause.relation() == Relation.PRECEDED_BY
            && clause.needsMatch()
            && clause.through().isEmpty()) {
          notes.add(rule.name() + ", clause " + clause.number() + ": " + ADVICE);
        }
      }
    }
    return notes;
  }
}
