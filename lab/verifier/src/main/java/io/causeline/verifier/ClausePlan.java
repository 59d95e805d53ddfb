package io.causeline.verifier;

import io.causeline.rules.ActorPattern;
import io.causeline.rules.Clause;
import io.causeline.rules.Pattern;
import io.causeline.rules.Rule;
import io.causeline.rules.Selector;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The indexes that judging one clause needs. All threads share it.
 *
 * @param ends the events of the history's {@code until}, where they close this clause's windows
 * @param actor the kind of actor that all of the target's alternatives name, if they agree
 * @param senders the actor of each alternative; a dead letter's is {@code any}
 */
record ClausePlan(
    Rule rule,
    Clause clause,
    Candidates targets,
    @Nullable Candidates excuses,
    @Nullable HistoryEvents ends,
    @Nullable ActorFilter actor,
    List<ActorFilter> senders,
    List<ActorFilter> through) {

  static ClausePlan of(Kinds kinds, Rule rule, Clause clause, @Nullable HistoryEvents ends) {
    int variables = rule.variables().size();
    Set<Integer> known = new HashSet<>();
    rule.when().forEach(selector -> known.addAll(selector.alwaysBound()));
    var targets = new Candidates(kinds, clause.target(), variables, known);
    known.addAll(clause.target().alwaysBound());
    Selector unless = clause.unless();
    List<Pattern> alternatives = clause.target().alternatives();
    ActorPattern first = alternatives.get(0).actor();
    boolean oneActor =
        first.kind() != null && alternatives.stream().allMatch(each -> each.actor().equals(first));
    return new ClausePlan(
        rule,
        clause,
        targets,
        unless == null ? null : new Candidates(kinds, unless, variables, known),
        isClosedByHistory(clause) ? ends : null,
        oneActor ? new ActorFilter(kinds, first) : null,
        alternatives.stream().map(each -> new ActorFilter(kinds, each.actor())).toList(),
        clause.through().stream().map(actor -> new ActorFilter(kinds, actor)).toList());
  }

  /** Only a clause that looks ahead with no {@code within} of its own is. */
  static boolean isClosedByHistory(Clause clause) {
    return !clause.relation().backward()
        && clause.withinMicros() == Clause.NONE
        && clause.withinSteps() == Clause.NONE;
  }
}
