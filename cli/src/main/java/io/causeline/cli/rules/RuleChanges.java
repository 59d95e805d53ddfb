package io.causeline.cli.rules;

import io.causeline.api.ApiClient;
import io.causeline.api.SetFile;
import io.causeline.api.Status;
import io.causeline.api.Switch;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Text;
import io.causeline.rules.Clause;
import io.causeline.rules.FieldsRead;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.rules.RuleSets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Says what a rule file keeps and forgets of the one that is installed. */
final class RuleChanges {
  /** The end of the line for a rule that is not installed. */
  static final String NEW = ": new";

  /** The start of the line for the other sets. */
  static final String UNTOUCHED = "Untouched: ";

  private RuleChanges() {}

  /** For one set's new text. It throws if that cannot stand beside the other sets. */
  static List<String> on(ApiClient cluster, String set, String fileName, String text)
      throws RuleException {
    Status status = cluster.status();
    Set<String> off =
        status.off().stream()
            .filter(it -> it.scope() == Switch.Scope.RULE)
            .map(Switch::name)
            .collect(Collectors.toSet());
    Map<String, Long> open =
        status.rules().stream()
            .collect(Collectors.toMap(Status.Rule::name, rule -> rule.counts().open()));
    Map<String, String> texts = cluster.sets().texts();
    RuleSets next = RuleSets.compile(texts, SetFile.checkedName(set), fileName, text);
    try {
      RuleSets installed = RuleSets.compile(texts);
      List<String> lines = between(installed.of(set), next.of(set), open);
      List<String> reads = FieldsRead.added(texts, off, next);
      if (!reads.isEmpty()) {
        lines.add("Agents also read: " + String.join(", ", reads));
      }
      addOtherSets(set, installed, next, lines);
      return lines;
    } catch (RuleException ofAnotherRelease) {
      return List.of("This release cannot read the installed file, so every rule starts afresh");
    }
  }

  /** Prints what was changed, which need not name the new rules. */
  static void print(List<String> changes) {
    changes.stream().filter(line -> !line.endsWith(NEW)).forEach(Out::line);
  }

  private static void addOtherSets(
      String set, RuleSets installed, RuleSets next, List<String> lines) {
    Map<String, List<String>> disturbed = installed.disturbedBy(set, next);
    disturbed.forEach(
        (other, rules) ->
            lines.add(
                "What is hashed changes for the set %s (%s)"
                    .formatted(other, String.join(", ", rules))));
    List<String> untouched =
        installed.bySet().keySet().stream()
            .filter(other -> !other.equals(set) && !disturbed.containsKey(other))
            .map(
                other ->
                    other + " (" + Text.count(installed.of(other).rules().size(), "rule") + ")")
            .toList();
    if (!untouched.isEmpty()) {
      lines.add(UNTOUCHED + String.join(", ", untouched));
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
      if (edited != null && edited.shadow() != old.shadow()) {
        lines.add(old.name() + (old.shadow() ? ": promoted, so it alerts" : ": now a shadow rule"));
      }
      if (edited != null && !edited.labels().equals(old.labels())) {
        lines.add(old.name() + ": has other labels");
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
