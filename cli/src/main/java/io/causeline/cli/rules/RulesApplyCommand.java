package io.causeline.cli.rules;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.cli.cluster.ChangeOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Text;
import io.causeline.rules.RuleException;
import io.causeline.rules.classes.Spelling;
import io.causeline.wire.Sighting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "apply",
    description = "Install a rule file in place of one set's. Other sets stay.")
final class RulesApplyCommand implements Callable<Integer> {
  @Mixin ChangeOptions cluster;
  @Mixin SetOption set;
  @Mixin SetOption.Restart restart;
  @Mixin ClasspathOption classpath;

  @Option(
      names = "--dry-run",
      description =
          "Install nothing, and say which clauses would keep their state and which would forget it.")
  boolean dryRun;

  @Option(
      names = "--strict",
      description = "Refuse, and not only warn of, a name that the catalog lacks.")
  boolean strict;

  @Parameters(paramLabel = "FILE", description = "The rule file. A bad one changes nothing.")
  Path file;

  @Override
  public Integer call() throws IOException, RuleException {
    CheckedRules rules = CheckedRules.read(file);
    CheckedRules.warn(classpath.check(file, rules.text()));
    ApiClient client = cluster.client();
    checkNames(rules, client.catalog());
    checkServices(rules, client);
    if (dryRun) {
      rules.preview(client, set.name);
    } else {
      rules.install(client, set.name, restart.others);
    }
    return Exit.OK;
  }

  /** A rule is often for a message that is rare or not yet deployed, so the default is to warn. */
  private void checkNames(CheckedRules rules, List<Sighting> catalog) throws RuleException {
    List<RuleException.Problem> unseen = rules.unseenNames(catalog);
    if (strict && catalog.isEmpty()) {
      throw Refusal.unavailable(
          "the catalog is empty, so no name can be checked. Run the application under the agent"
              + " first, or use --classpath in place of --strict");
    } else if (strict && !unseen.isEmpty()) {
      throw new RuleException(unseen);
    }
    CheckedRules.warn(unseen);
    if (!unseen.isEmpty()) {
      System.err.println(
          "note: a wrong name never matches, but the catalog also lacks what has yet to happen."
              + " --strict refuses such a file.");
    }
  }

  /** A misspelt service would leave the set with no event, and no gap. */
  private void checkServices(CheckedRules rules, ApiClient client) {
    Set<String> unseen = new TreeSet<>();
    rules.rules().rules().forEach(rule -> unseen.addAll(rule.services().names()));
    if (unseen.isEmpty()) {
      return;
    }
    Set<String> running = new TreeSet<>();
    client.status().nodes().stream()
        .map(node -> node.service())
        .filter(Objects::nonNull)
        .forEach(running::add);
    unseen.removeAll(running);
    for (String name : unseen) {
      String cause = "no node is of the service '" + name + "'" + Spelling.hint(name, running);
      if (strict) {
        throw Refusal.badInput(file + ": " + cause);
      }
      System.err.println("warning: " + Text.safe(cause));
    }
  }
}
