package io.causeline.engine.trial;

import io.causeline.report.InstalledClause;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.rules.RuleSets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Since when the installed files have declared what they do now. No switch changes that. */
final class Declarations {
  /** All sets' declarations from some time on. */
  private record Epoch(Since since, RuleSet all) {}

  /** The latest first. */
  private final List<Epoch> epochs = new ArrayList<>();

  Declarations(Installed installed) {
    Map<String, RuleSet> bySet = new TreeMap<>();
    List<Installed.Text> texts = installed.texts();
    for (int at = 0; at < texts.size(); at++) {
      Installed.Text text = texts.get(at);
      try {
        bySet.put(text.set(), RuleCompiler.compile(text.set(), text.text()));
      } catch (RuleException ofAnotherRelease) {
        bySet.remove(text.set());
        epochs.clear();
        continue;
      }

      if (text.appliedAt() >= installed.textsKnownFrom()) {
        int version =
            text.rulesVersion() != null ? text.rulesVersion() : highestVersionOf(at, installed);
        var since = new Since(version, text.appliedAt());
        epochs.add(0, new Epoch(since, new RuleSets(bySet).all()));
      }
    }
  }

  /**
   * For a text whose version was not stored. Each later text has raised it, and so may switches.
   */
  private static int highestVersionOf(int at, Installed installed) {
    List<Installed.Text> texts = installed.texts();
    int highest = installed.rules().version() + 1;
    for (int later = texts.size() - 1; later >= at; later--) {
      highest = Objects.requireNonNullElse(texts.get(later).rulesVersion(), highest - 1);
    }
    return installed.rules().rules().stream()
        .flatMap(rule -> rule.clauses().stream())
        .filter(clause -> clause.installedAt() >= texts.get(at).appliedAt())
        .mapToInt(InstalledClause::since)
        .reduce(highest, Math::min);
  }

  boolean isEmpty() {
    return epochs.isEmpty();
  }

  RuleSet now() {
    return epochs.isEmpty() ? RuleSet.EMPTY : epochs.get(0).all;
  }

  /** Since when they have passed a test without a break; empty if they fail it now. */
  Optional<Since> since(Predicate<RuleSet> test) {
    return epochs.stream()
        .takeWhile(epoch -> test.test(epoch.all))
        .map(Epoch::since)
        .reduce((later, earlier) -> earlier);
  }
}
