package io.causeline.cli;

import io.causeline.api.ApiClient;
import io.causeline.api.Status;
import io.causeline.rules.Explanation;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.rules.SourceText;
import java.nio.file.Path;
import java.util.List;

/** A rule file that compiles. */
record CheckedRules(Path file, String text, RuleSet rules) {
  /** Tells of mistakes and doubts before any monitor is asked or started. */
  static CheckedRules read(Path file) throws RuleException {
    String text = SourceText.read(file);
    RuleSet rules = RuleCompiler.compile(file.toString(), text);
    Explanation.warnings(rules)
        .forEach(doubt -> System.err.println("warning: " + Text.safe(doubt)));
    return new CheckedRules(file, text, rules);
  }

  /** Replaces the cluster's rule file, and names each rule that this removes. */
  void install(ApiClient client) {
    List<String> before = client.status().rules().stream().map(Status.Rule::name).toList();
    long version = client.applyRules(file.toString(), text).version();
    Out.line("Installed " + file + " as version " + version);
    List<String> kept = rules.rules().stream().map(Rule::name).toList();
    before.stream()
        .filter(name -> !kept.contains(name))
        .forEach(name -> Out.line("Removed the rule " + name + ", which the file does not have"));
  }
}
