package io.causeline.cli;

import io.causeline.api.ApiClient;
import io.causeline.api.RuleFile;
import io.causeline.api.Status;
import io.causeline.rules.Explanation;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.SourceText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "apply", description = "Install a rule file in place of the cluster's present one.")
final class RulesApplyCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Parameters(paramLabel = "FILE", description = "The rule file. A bad one changes nothing.")
  Path file;

  @Override
  public Integer call() throws IOException, RuleException {
    String text = checkedText(file);
    ApiClient client = cluster.client();
    List<String> before = client.status().rules().stream().map(Status.Rule::name).toList();
    RuleFile installed = client.applyRules(file.toString(), text);
    Out.line("Installed " + file + " as version " + installed.version());
    List<String> kept =
        RuleCompiler.compile(file.toString(), text).rules().stream().map(Rule::name).toList();
    before.stream()
        .filter(name -> !kept.contains(name))
        .forEach(name -> Out.line("Removed the rule " + name + ", which the file does not have"));
    return Exit.OK;
  }

  /** Tells of mistakes and doubts before any monitor is asked or started. */
  static String checkedText(Path file) throws RuleException {
    String text = SourceText.read(file);
    for (String warning : Explanation.warnings(RuleCompiler.compile(file.toString(), text))) {
      System.err.println("warning: " + Text.safe(warning));
    }
    return text;
  }
}
