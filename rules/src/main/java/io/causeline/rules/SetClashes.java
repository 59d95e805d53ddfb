package io.causeline.rules;

import io.causeline.rules.syntax.RulesParser;
import io.causeline.rules.syntax.RulesParser.FileContext;
import io.causeline.rules.syntax.RulesParser.KindContext;
import io.causeline.rules.syntax.RulesParser.RuleBlockContext;
import io.causeline.wire.CapturePlan;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/**
 * Refuses what one set cannot have beside others. Reports and metrics know a rule by its name
 * alone, and agents a kind, so each name must mean one thing in a cluster.
 */
final class SetClashes {
  private final Source source;
  private final FileContext file;
  private final RuleSet own;

  SetClashes(RuleCompiler compiler, RuleSet own) {
    source = compiler.source;
    file = compiler.file;
    this.own = own;
  }

  void refuse(Map<String, RuleSet> others) throws RuleException {
    Map<String, KindContext> firstMentions = new HashMap<>();
    for (ParseTree kind : Trees.findAllRuleNodes(file, RulesParser.RULE_kind)) {
      firstMentions.putIfAbsent(Literals.text(kind.getText()), (KindContext) kind);
    }
    // Both sides must count the same mentions, or the order of the sets would decide a clash.
    firstMentions.keySet().retainAll(kindsNamedIn(own));
    others.forEach(this::refuseRuleNames);
    others.forEach((set, other) -> refuseKinds(firstMentions, set, other));
    refuseTooMany(new RuleSets(others).all());
    source.failOnProblems();
  }

  private void refuseRuleNames(String set, RuleSet other) {
    for (RuleBlockContext block : file.ruleBlock()) {
      String name = source.text(block.ruleName());
      if (other.rules().stream().anyMatch(rule -> rule.name().equals(name))) {
        source.problem(
            block.ruleName(), "the set " + set + " already has a rule named '" + name + "'");
      }
    }
  }

  private void refuseKinds(Map<String, KindContext> mentions, String set, RuleSet other) {
    for (String kind : kindsNamedIn(other)) {
      KindContext mention = mentions.get(kind);
      Set<CapturePlan.Kind> theirs = declarations(other, kind);
      if (mention != null && !theirs.equals(declarations(own, kind))) {
        String cause =
            theirs.isEmpty()
                ? "uses the kind '" + kind + "' with no declaration; give yours another name"
                : "has its own declaration of the kind '"
                    + kind
                    + "'; copy it, or declare yours under another name";
        source.problem(mention, "the set " + set + " " + cause);
      }
    }
  }

  /** A {@code hash} does not count: it binds every set, and so any set's declaration. */
  private static Set<String> kindsNamedIn(RuleSet set) {
    Set<String> kinds = new TreeSet<>();
    set.kinds().forEach(kind -> kinds.add(kind.name()));
    Stream<ActorPattern> through =
        set.rules().stream()
            .flatMap(rule -> rule.clauses().stream())
            .flatMap(clause -> clause.through().stream());
    Stream.concat(set.patterns().stream().map(Pattern::actor), through)
        .map(ActorPattern::kind)
        .filter(Objects::nonNull)
        .forEach(kinds::add);
    return kinds;
  }

  private static Set<CapturePlan.Kind> declarations(RuleSet set, String kind) {
    return set.kinds().stream().filter(it -> it.name().equals(kind)).collect(Collectors.toSet());
  }

  private void refuseTooMany(RuleSet others) {
    int room = Limits.RULES - others.rules().size();
    if (own.rules().size() > room) {
      source.problem(
          file.ruleBlock(room), "all sets together have more than " + Limits.RULES + " rules");
    }
    long shown = Stream.concat(others.shown().stream(), own.shown().stream()).distinct().count();
    if (shown > Limits.SHOWN_IN_ALL_SETS) {
      source.problem(
          file.show(0), "all sets together show more than " + Limits.SHOWN_IN_ALL_SETS + " fields");
    }
  }
}
