package io.causeline.engine.host;

import io.causeline.report.InstalledClause;
import io.causeline.report.NodeState;
import io.causeline.rules.Rule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * One version of the rules.
 *
 * @param rules those that are switched on
 * @param ended at least those that ended after some partition's {@code checkedThrough}
 * @param past those that ended at any time, the earliest first
 * @param unlistedThrough {@code ended} may lack those that ended by this time, since the ledger had
 *     dropped their versions
 * @param keySecret guards the hashes of keys
 */
public record RuleEdition(
    int version,
    List<InstalledRule> rules,
    List<EndedRule> ended,
    List<PastRule> past,
    long unlistedThrough,
    long keySecret) {
  /** For a host with no ledger, whose keys are no stranger's. */
  private static final long OPEN_SECRET = 1;

  public static final RuleEdition NONE = new RuleEdition(0, List.of(), List.of());

  /** For a run in which no loss is told after an edit. */
  public RuleEdition(int version, List<InstalledRule> rules, List<EndedRule> ended) {
    this(version, rules, ended, List.of());
  }

  public RuleEdition(
      int version, List<InstalledRule> rules, List<EndedRule> ended, List<PastRule> past) {
    this(version, rules, ended, past, 0, OPEN_SECRET);
  }

  /** The rules that were on at some time between these two, and have ended. */
  public List<PastRule> pastDuring(long from, long to) {
    int first = past.size();
    while (first > 0 && past.get(first - 1).endedAt() >= from) {
      first--;
    }
    return past.subList(first, past.size()).stream().filter(it -> it.installedAt() <= to).toList();
  }

  /** The rules that a loss of this time concerns, with when each was first installed. */
  public Map<String, Long> concernedBy(long from, long to) {
    Map<String, Long> installedAt = new LinkedHashMap<>();
    rules.forEach(rule -> installedAt.put(rule.rule().name(), rule.installedAt()));
    pastDuring(from, to).forEach(it -> installedAt.merge(it.name(), it.installedAt(), Math::min));
    return installedAt;
  }

  /** Those of the present rules that can have had no trigger on a node before it joined. */
  public List<String> sparedByJoinOf(NodeState node) {
    List<PastRule> past = pastDuring(node.begunAt(), node.joinedAt());
    return rules.stream()
        .map(InstalledRule::rule)
        .filter(rule -> !rule.services().include(node.service()))
        .map(Rule::name)
        .filter(name -> past.stream().noneMatch(it -> it.name().equals(name)))
        .toList();
  }

  /**
   * The edition that follows, for a host with no ledger. A rule that is switched off is left out of
   * {@code on}.
   */
  public RuleEdition next(List<Rule> on, int nextVersion, long now) {
    int serial =
        IntStream.concat(
                rules.stream().mapToInt(InstalledRule::serial),
                ended.stream().mapToInt(EndedRule::serial))
            .max()
            .orElse(0);
    List<InstalledRule> installed = new ArrayList<>();
    for (Rule rule : on) {
      InstalledRule old = named(rules, rule.name()).orElse(null);
      List<InstalledClause> before = old == null ? List.of() : old.clauses();
      var clauses =
          InstalledClause.after(before, rule.clauseFingerprints(), ++serial, nextVersion, now);
      installed.add(
          old == null || Collections.disjoint(before, clauses)
              ? new InstalledRule(rule, serial, now, clauses)
              : new InstalledRule(
                  rule,
                  clauses.equals(before) ? old.serial() : serial,
                  old.installedAt(),
                  clauses));
    }
    List<EndedRule> allEnded = new ArrayList<>(ended);
    for (InstalledRule old : rules) {
      var kept = named(installed, old.rule().name()).map(InstalledRule::clauses).orElse(List.of());
      EndedRule.of(old, kept, now).ifPresent(allEnded::add);
    }
    List<PastRule> allPast = new ArrayList<>(past);
    allPast.addAll(PastRule.between(rules, installed, now));
    return new RuleEdition(nextVersion, installed, allEnded, allPast);
  }

  private static Optional<InstalledRule> named(List<InstalledRule> rules, String name) {
    return rules.stream().filter(rule -> rule.rule().name().equals(name)).findAny();
  }
}
