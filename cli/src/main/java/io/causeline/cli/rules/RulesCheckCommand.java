package io.causeline.cli.rules;

import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.rules.AccidentalOrder;
import io.causeline.rules.Explanation;
import io.causeline.rules.LossExposure;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.rules.SourceText;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "check", description = "Compile a rule file, and say what is wrong with it.")
final class RulesCheckCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The rule file.")
  Path file;

  @Option(
      names = "--explain",
      description = "Show what agents capture, how clauses are keyed, and when state is dropped.")
  boolean explain;

  @Mixin ClasspathOption classpath;

  @Override
  public Integer call() throws RuleException {
    String text = SourceText.read(file);
    RuleSet rules = RuleCompiler.compile(file.toString(), text);
    classpath.check(file, text).forEach(doubt -> Out.line("warning: " + doubt));
    if (explain) {
      Explanation.plan(rules).forEach(Out::line);
      Out.line("");
    }
    Explanation.warnings(rules).forEach(warning -> Out.line("warning: " + warning));
    AccidentalOrder.notes(rules).forEach(note -> Out.line("note: " + note));
    LossExposure.notes(rules).forEach(note -> Out.line("note: " + note));
    int count = rules.rules().size();
    Out.line(file + ": " + count + (count == 1 ? " rule compiles" : " rules compile"));
    return Exit.OK;
  }
}
