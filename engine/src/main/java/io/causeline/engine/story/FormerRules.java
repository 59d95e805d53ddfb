package io.causeline.engine.story;

import io.causeline.engine.chain.ChainBuilder;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.host.Timing;
import io.causeline.engine.protocol.Vertex;
import io.causeline.report.Cause;
import io.causeline.report.Report;
import io.causeline.report.Story.Outcome;
import io.causeline.report.Story.Verdict;
import io.causeline.rules.Clause;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules that have ended since a story's events, or were off then. Their patterns are not kept,
 * so only what the ledger has stored can tell which events were their triggers.
 */
final class FormerRules {
  private final List<Vertex> matches;
  private final Sources sources;
  private final Map<String, Long> endedAt = new TreeMap<>();
  private final Map<String, Set<Integer>> mirrored = new HashMap<>();
  private final Set<String> names = new TreeSet<>();

  /** The matches are given by clock. */
  FormerRules(RuleEdition rules, List<Vertex> matches, Sources sources) {
    this.matches = matches;
    this.sources = sources;
    if (!matches.isEmpty()) {
      long from = matches.get(0).clock;
      long to = matches.get(matches.size() - 1).clock;
      rules.pastDuring(from, to).forEach(it -> endedAt.merge(it.name(), it.endedAt(), Math::max));
      names.addAll(endedAt.keySet());
      sources
          .gaps(from, to)
          .filter(gap -> gap.cause() == Cause.RULE_OFF)
          .forEach(gap -> names.addAll(gap.rules()));
    }
  }

  Set<String> names() {
    return names;
  }

  /** The verdicts of the present clauses, followed by the reports and suspects that those lack. */
  List<Verdict> addTo(List<Verdict> present) {
    Set<String> events =
        matches.stream().map(it -> ChainBuilder.idOf(it.id, 0)).collect(Collectors.toSet());
    List<Verdict> all = new ArrayList<>(present);
    Set<@Nullable String> shown = new HashSet<>();
    present.forEach(verdict -> shown.add(verdict.id()));
    for (Outcome outcome : List.of(Outcome.SUSPECT, Outcome.VIOLATED)) {
      endedAt.forEach(
          (rule, end) ->
              stored(outcome == Outcome.SUSPECT, rule, end)
                  .filter(
                      report ->
                          triggersOf(report).anyMatch(events::contains) && shown.add(report.id()))
                  .flatMap(
                      report ->
                          triggersOf(report)
                              .filter(events::contains)
                              .map(event -> verdict(event, outcome, report)))
                  .forEach(all::add));
    }
    return all;
  }

  private Stream<Report> stored(boolean suspects, String rule, long end) {
    long from = matches.get(0).clock - Verdicts.EARLY_MICROS;
    return sources.stored(suspects, rule, null, from, end + Timing.WRITE_AWAITED);
  }

  /** A pair has one report. Its other event is known to be a trigger only by the same pattern. */
  private Stream<String> triggersOf(Report report) {
    boolean bothAre =
        Clause.isOfPairs(report.clauseText())
            && report.ruleText() != null
            && mirrored
                .computeIfAbsent(report.ruleText(), FormerRules::mirroredClauses)
                .contains(report.clause());
    return Stream.concat(
        Stream.of(report.trigger()), bothAre ? report.matches().stream() : Stream.empty());
  }

  /** The numbers of a rule's clauses whose event is written as its trigger is. */
  private static Set<Integer> mirroredClauses(String ruleText) {
    try {
      Rule rule = RuleCompiler.compile("former", ruleText).rules().get(0);
      return rule.clauses().stream()
          .filter(it -> rule.when().size() == 1 && it.target().text().equals(rule.trigger().text()))
          .map(Clause::number)
          .collect(Collectors.toSet());
    } catch (RuleException needsItsDeclarations) {
      return Set.of();
    }
  }

  private static Verdict verdict(String event, Outcome outcome, Report report) {
    return new Verdict(
        event, report.rule(), report.clause(), outcome, report.id(), report.bindings());
  }
}
