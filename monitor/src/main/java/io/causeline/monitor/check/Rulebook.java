package io.causeline.monitor.check;

import io.causeline.engine.InstalledRule;
import io.causeline.ledger.RuleSet.Installed;
import io.causeline.monitor.peer.Counters;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.wire.CapturePlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/** The ledger's rule file in compiled form. Compiling is slow, so it has a thread of its own. */
public final class Rulebook {
  private final Executor compiler;
  private final Counters counters;
  private int followed;
  private volatile Edition current = new Edition(0, List.of(), CapturePlan.EMPTY.encode());

  /**
   * One version of the rules.
   *
   * @param rules those that are switched on
   * @param plan what agents must capture for them, encoded
   */
  public record Edition(int version, List<InstalledRule> rules, byte[] plan) {}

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
  public void follow(io.causeline.ledger.RuleSet stored) {
    if (stored.version() > followed) {
      followed = stored.version();
      compiler.execute(() -> compile(stored));
    }
  }

  private void compile(io.causeline.ledger.RuleSet stored) {
    RuleSet compiled;
    try {
      compiled = RuleCompiler.compile("the installed rules", stored.text());
    } catch (RuleException e) {
      // Another release accepted the file. This monitor checks nothing until there is a new one.
      counters.bug(e);
      return;
    }
    Map<String, Installed> installed =
        stored.rules().stream().collect(Collectors.toMap(Installed::name, rule -> rule));
    List<InstalledRule> on = new ArrayList<>();
    Set<String> off = new HashSet<>();
    for (Rule rule : compiled.rules()) {
      Installed state = installed.get(rule.name());
      if (state != null && state.on()) {
        on.add(new InstalledRule(rule, state.serial(), state.since(), state.installedAt()));
      } else {
        off.add(rule.name());
      }
    }
    byte[] plan = compiled.without(off).capturePlan(stored.version()).encode();
    current = new Edition(stored.version(), List.copyOf(on), plan);
  }
}
