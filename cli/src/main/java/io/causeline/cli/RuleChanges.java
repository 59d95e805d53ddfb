package io.causeline.cli;

import io.causeline.api.ApiClient;
import io.causeline.api.Status;
import io.causeline.rules.Clause;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Says what a rule file keeps and forgets of the one that is installed. */
final class RuleChanges {
  /** The end of the line for a rule that is not installed. */
  static final String NEW = ": new";

  private RuleChanges() {}

  static List<String> on(ApiClient cluster, RuleSet next) {
    Map<String, Long> open =
        cluster.status().rules().stream()
            .collect(Collectors.toMap(Status.Rule::name, rule -> rule.counts().open()));
    try {
      return between(RuleCompiler.compile("", cluster.rules().text()), next, open);
    } catch (RuleException ofAnotherRelease) {
      return List.of("This release cannot read the installed file, so every rule starts afresh");
    }
  }

  /**
   * {@code open} has each installed rule's open matches. A rule that stays as it is gets no line.
   */
  static List<String> between(RuleSet installed, RuleSet next, Map<String, Long> open) {
    List<String> lines = new ArrayList<>();
    for (Rule old : installed.rules()) {
      Rule edited =
          next.rules().stream()
              .filter(rule -> rule.name().equals(old.name()))
              .findAny()
              .orElse(null);
      long matches = open.getOrDefault(old.name(), 0L);
      if (edited == null) {
        lines.add(
            "%s: removed, since the file does not have it (open matches: %d)"
                .formatted(old.name(), matches));
      } else if (!edited.fingerprint().equals(old.fingerprint())) {
        lines.add("%s: edited (open matches: %d)".formatted(old.name(), matches));
        addClauses(old, edited, lines);
      }
    }
    next.rules().stream()
        .filter(rule -> installed.rules().stream().noneMatch(old -> old.name().equals(rule.name())))
        .forEach(rule -> lines.add(rule.name() + NEW));
    return lines;
  }

  private static void addClauses(Rule old, Rule edited, List<String> lines) {
    for (Clause clause : old.clauses()) {
      lines.add((has(edited, old, clause) ? "  keeps    " : "  forgets  ") + clause.text());
    }
    edited.clauses().stream()
        .filter(clause -> !has(old, edited, clause))
        .forEach(clause -> lines.add("  starts   " + clause.text()));
  }

  private static boolean has(Rule rule, Rule owner, Clause clause) {
    return rule.clauseFingerprints().contains(owner.clauseFingerprints().get(clause.number() - 1));
  }
}
