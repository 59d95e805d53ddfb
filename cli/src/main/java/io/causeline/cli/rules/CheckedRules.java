package io.causeline.cli.rules;

import io.causeline.api.ApiClient;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Text;
import io.causeline.rules.CatalogCheck;
import io.causeline.rules.Explanation;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.rules.SourceText;
import io.causeline.wire.Sighting;
import java.nio.file.Path;
import java.util.List;

/** A rule file that compiles. */
public record CheckedRules(Path file, String text, RuleSet rules) {
  /** Tells of mistakes and doubts before any monitor is asked or started. */
  public static CheckedRules read(Path file) throws RuleException {
    String text = SourceText.read(file);
    RuleSet rules = RuleCompiler.compile(file.toString(), text);
    Explanation.warnings(rules)
        .forEach(doubt -> System.err.println("warning: " + Text.safe(doubt)));
    return new CheckedRules(file, text, rules);
  }

  public static void warn(List<RuleException.Problem> doubts) {
    doubts.forEach(doubt -> System.err.println("warning: " + Text.safe(doubt.toString())));
  }

  /** The file's names that the cluster's catalog lacks. */
  List<RuleException.Problem> unseenNames(List<Sighting> catalog) throws RuleException {
    return CatalogCheck.check(file.toString(), text, catalog);
  }

  /** The same, once the agents have run this file. */
  public List<RuleException.Problem> unseenInRun(List<Sighting> catalog, List<String> classNames)
      throws RuleException {
    return CatalogCheck.checkAfterRun(file.toString(), text, catalog, classNames);
  }

  /** Replaces one set's rule file, and says what this keeps and forgets. */
  public void install(ApiClient client, String set, boolean restartOthers) throws RuleException {
    List<String> changes = RuleChanges.on(client, set, file.toString(), text);
    long version = client.sets().apply(set, file.toString(), text, restartOthers).version();
    Out.line("Installed " + file + " as " + SetOption.version(set, version));
    RuleChanges.print(changes);
  }

  /** Says what {@link #install} would keep and forget. */
  void preview(ApiClient client, String set) throws RuleException {
    List<String> changes = RuleChanges.on(client, set, file.toString(), text);
    Out.line(
        changes.stream().allMatch(line -> line.startsWith(RuleChanges.UNTOUCHED))
            ? "Nothing was installed. " + file + " would change no rule"
            : "Nothing was installed. With " + file + ":");
    changes.stream().map(Text::safe).forEach(Out::line);
  }
}
