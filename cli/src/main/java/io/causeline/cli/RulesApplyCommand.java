package io.causeline.cli;

import io.causeline.api.ApiClient;
import io.causeline.rules.RuleException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "apply", description = "Install a rule file in place of the cluster's present one.")
final class RulesApplyCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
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
    List<RuleException.Problem> unseen = rules.unseenNames(client);
    if (strict && !unseen.isEmpty()) {
      throw new RuleException(unseen);
    }
    CheckedRules.warn(unseen);
    if (dryRun) {
      rules.preview(client);
    } else {
      rules.install(client);
    }
    return Exit.OK;
  }
}
