package io.causeline.monitor.check;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.causeline.engine.host.EndedRule;
import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.RuleEdition;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.StoredRules.Installed;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.Counters;
import io.causeline.rules.Clause;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.rules.RuleSets;
import io.causeline.wire.CapturePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's sets of rules in compiled form. Compiling is slow, so it has a thread of its own.
 */
public final class Rulebook {
  private final Executor compiler;
  private final Counters counters;
  private final Queue<View> waiting = new ConcurrentLinkedQueue<>();
  private int followed;
  private volatile Edition current = new Edition(RuleEdition.NONE, CapturePlan.EMPTY.encode(), 0);
  private volatile @Nullable String problem;

  // The rest is the compiler thread's.
  private final List<EndedRule> ended = new ArrayList<>();
  private final PastRules past = new PastRules();
  private long unlistedThrough;
  private StoredRules latest = StoredRules.NONE;
  private Map<String, String> compiledTexts = Map.of();
  private RuleSet compiledFile = RuleSet.EMPTY;

  /**
   * One version of the rules.
   *
   * @param plan what agents must capture for them, encoded
   * @param latestAt a time at which it was still the ledger's latest
   */
  public record Edition(RuleEdition rules, byte[] plan, long latestAt) {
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

  /** Why the ledger's latest rules cannot be checked, or null. */
  public @Nullable String problem() {
    return problem;
  }

  /** Starts to compile the file if it is new. One thread calls it. */
  public void follow(View view) {
    if (view.rules().version() > followed) {
      followed = view.rules().version();
      waiting.add(view);
      compiler.execute(this::catchUp);
    }
  }

  /** Of the versions that wait, only the last becomes an edition. */
  private void catchUp() {
    View last = null;
    for (int left = waiting.size(); left > 0; left--) {
      last = waiting.remove();
      long checkedThrough = last.overallCheckedThrough();
      ended.removeIf(rule -> rule.endedAt() <= checkedThrough);
      last.earlierRules().forEach(version -> goOnTo(version, checkedThrough));
      goOnTo(last.rules(), checkedThrough);
    }
    if (last != null) {
      publish(last);
    }
  }

  private void goOnTo(StoredRules next, long checkedThrough) {
    if (next.version() > latest.version()) {
      if (next.appliedAt() > checkedThrough) {
        ended.addAll(0, endedBy(next));
      }
      if (next.version() > latest.version() + 1) {
        unlistedThrough = next.appliedAt();
      }
      latest = next;
    }
  }

  private void publish(View view) {
    var stored = view.rules();
    try {
      RuleSet compiled = compile(stored.texts());
      Set<String> off =
          stored.rules().stream().filter(rule -> !rule.on()).map(Installed::name).collect(toSet());
      byte[] plan = compiled.without(off).capturePlan(stored.version()).encode();
      List<InstalledRule> on = switchedOn(compiled, stored);
      var rules =
          new RuleEdition(
              stored.version(),
              on,
              List.copyOf(ended),
              past.before(stored, on, view.storage().unorderedReaches()),
              unlistedThrough,
              view.clusterId());
      current = new Edition(rules, plan, view.rosterTime());
      problem = null;
    } catch (RuleException e) {
      // Another release accepted the file. This monitor checks nothing until there is a new one.
      problem =
          "no rule is checked until a set that this release cannot compile is replaced or cleared: "
              + String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      counters.bug(e);
    }
  }

  /** A switch leaves the text as it was. */
  private RuleSet compile(Map<String, String> texts) throws RuleException {
    if (!texts.equals(compiledTexts)) {
      compiledFile = RuleSets.compile(texts).all();
      compiledTexts = texts;
    }
    return compiledFile;
  }

  private List<EndedRule> endedBy(StoredRules next) {
    Map<String, Installed> goingOn =
        next.rules().stream().filter(Installed::on).collect(toMap(Installed::name, rule -> rule));
    Set<Integer> serials = goingOn.values().stream().map(Installed::serial).collect(toSet());
    List<Installed> changed =
        latest.rules().stream().filter(it -> it.on() && !serials.contains(it.serial())).toList();
    Map<String, Rule> compiled = changed.isEmpty() ? Map.of() : rulesOf(latest.texts());
    List<EndedRule> parts = new ArrayList<>();
    for (Installed rule : changed) {
      Installed kept = goingOn.get(rule.name());
      Rule text = compiled.get(rule.name());
      if (text == null) {
        parts.add(
            new EndedRule(
                rule.name(), rule.serial(), rule.installedAt(), Clause.FOREVER, next.appliedAt()));
      } else {
        EndedRule.of(
                installed(text, rule), kept == null ? List.of() : kept.clauses(), next.appliedAt())
            .ifPresent(parts::add);
      }
    }
    return parts;
  }

  /**
   * Empty for a file that only another release can read: any of its triggers may have been open.
   */
  private Map<String, Rule> rulesOf(Map<String, String> texts) {
    try {
      return compile(texts).rules().stream().collect(toMap(Rule::name, rule -> rule));
    } catch (RuleException e) {
      counters.bug(e);
      return Map.of();
    }
  }

  private static List<InstalledRule> switchedOn(RuleSet compiled, StoredRules stored) {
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
