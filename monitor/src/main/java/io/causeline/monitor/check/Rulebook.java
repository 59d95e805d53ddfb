package io.causeline.monitor.check;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.causeline.engine.host.EndedRule;
import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.RuleEdition;
import io.causeline.ledger.RuleSet.Installed;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.Counters;
import io.causeline.rules.Clause;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.wire.CapturePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;

/** The ledger's rule file in compiled form. Compiling is slow, so it has a thread of its own. */
public final class Rulebook {
  private static final String SOURCE = "the installed rules";

  private final Executor compiler;
  private final Counters counters;
  private int followed;
  private volatile Edition current = new Edition(RuleEdition.NONE, CapturePlan.EMPTY.encode());

  /**
   * One version of the rules.
   *
   * @param plan what agents must capture for them, encoded
   */
  public record Edition(RuleEdition rules, byte[] plan) {
    public int version() {
      return rules.version();
    }
  }

  /** {@code compiler} must run its tasks in order. */
  public Rulebook(Executor compiler, Counters counters) {
    this.compiler = compiler;
    this.counters = counters;
  }

  /** It may be behind the ledger for a moment. */
  public Edition current() {
    return current;
  }

  /** Starts to compile the file if it is new. One thread calls it. */
  public void follow(View view) {
    if (view.rules().version() > followed) {
      followed = view.rules().version();
      compiler.execute(() -> compile(view));
    }
  }

  private void compile(View view) {
    var stored = view.rules();
    try {
      RuleSet compiled = RuleCompiler.compile(SOURCE, stored.text());
      Set<String> off =
          stored.rules().stream().filter(rule -> !rule.on()).map(Installed::name).collect(toSet());
      byte[] plan = compiled.without(off).capturePlan(stored.version()).encode();
      var rules = new RuleEdition(stored.version(), switchedOn(compiled, stored), ended(view));
      current = new Edition(rules, plan);
    } catch (RuleException e) {
      // Another release accepted the file. This monitor checks nothing until there is a new one.
      counters.bug(e);
    }
  }

  private List<EndedRule> ended(View view) {
    List<EndedRule> ended = new ArrayList<>();
    var next = view.rules();
    for (int at = view.earlierRules().size() - 1;
        at >= 0 && next.appliedAt() > view.overallCheckedThrough();
        at--) {
      var earlier = view.earlierRules().get(at);
      Map<String, Rule> compiled = rulesOf(earlier.text());
      for (Installed rule : earlier.rules()) {
        Installed kept =
            next.rules().stream()
                .filter(later -> later.on() && later.name().equals(rule.name()))
                .findAny()
                .orElse(null);
        Rule text = compiled.get(rule.name());
        if (!rule.on() || (kept != null && kept.serial() == rule.serial())) {
          continue;
        }
        if (text == null) {
          ended.add(
              new EndedRule(
                  rule.name(),
                  rule.serial(),
                  rule.installedAt(),
                  Clause.FOREVER,
                  next.appliedAt()));
        } else {
          EndedRule.of(
                  installed(text, rule),
                  kept == null ? List.of() : kept.clauses(),
                  next.appliedAt())
              .ifPresent(ended::add);
        }
      }
      next = earlier;
    }
    return ended;
  }

  /**
   * Empty for a file that only another release can read: any of its triggers may have been open.
   */
  private Map<String, Rule> rulesOf(String text) {
    try {
      return RuleCompiler.compile(SOURCE, text).rules().stream()
          .collect(toMap(Rule::name, rule -> rule));
    } catch (RuleException e) {
      counters.bug(e);
      return Map.of();
    }
  }

  private static List<InstalledRule> switchedOn(
      RuleSet compiled, io.causeline.ledger.RuleSet stored) {
    Map<String, Installed> installed =
        stored.rules().stream().collect(toMap(Installed::name, rule -> rule));
    List<InstalledRule> on = new ArrayList<>();
    for (Rule rule : compiled.rules()) {
      Installed state = installed.get(rule.name());
      if (state != null && state.on()) {
        on.add(installed(rule, state));
      }
    }
    return List.copyOf(on);
  }

  private static InstalledRule installed(Rule rule, Installed state) {
    return new InstalledRule(
        rule, state.serial(), state.installedAt(), state.clausesOf(rule.clauseFingerprints()));
  }
}
