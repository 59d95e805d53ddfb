package io.causeline.engine.trial;

import io.causeline.report.InstalledClause;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.rules.RuleSets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
      // Each later text has raised the version, and so may switches have.
      int version = installed.rules().version() - (texts.size() - 1 - at);
      if (text.appliedAt() >= installed.textsKnownFrom()) {
        var since = new Since(Math.min(version, versionBy(installed, text)), text.appliedAt());
        epochs.add(0, new Epoch(since, new RuleSets(bySet).all()));
      }
    }
  }

  private static int versionBy(Installed installed, Installed.Text text) {
    return installed.rules().rules().stream()
        .flatMap(rule -> rule.clauses().stream())
        .filter(clause -> clause.installedAt() >= text.appliedAt())
        .mapToInt(InstalledClause::since)
        .reduce(Integer.MAX_VALUE, Math::min);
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
