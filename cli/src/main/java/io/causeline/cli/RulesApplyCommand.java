package io.causeline.cli;

import io.causeline.api.RuleFile;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.SourceText;
import java.io.IOException;
import java.nio.file.Path;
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
    RuleFile installed = cluster.client().applyRules(file.toString(), text);
    Out.line("Installed " + file + " as version " + installed.version());
    return Exit.OK;
  }

  /** Finds mistakes before any monitor is asked or started. */
  static String checkedText(Path file) throws RuleException {
    String text = SourceText.read(file);
    RuleCompiler.compile(file.toString(), text);
    return text;
  }
}
