package io.causeline.cli.lab;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Text;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.rules.RuleSets;
import io.causeline.truth.Truth;
import io.causeline.verifier.CannotVerify;
import io.causeline.verifier.Claims;
import io.causeline.verifier.KeyedHash;
import io.causeline.verifier.Outcome;
import io.causeline.verifier.Verdict;
import io.causeline.verifier.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "verify",
    description = "Check the cluster's reports and gaps against a ground-truth log.")
public final class VerifyCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Option(names = "--truth", paramLabel = "T", required = true, description = "The log's folder.")
  Path truth;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait for checking to pass the log's end. Default: 30.")
  long waitSeconds = 30;

  @Option(
      names = "--tolerance",
      paramLabel = "MS",
      description = "How far the log and the agents may disagree on a time. Default: 100.")
  long toleranceMillis = Verifier.DEFAULT_TOLERANCE.toMillis();

  @Option(
      names = "--hash-key",
      paramLabel = "FILE",
      description = "The agents' key, if the rules hash anything.")
  @Nullable Path hashKey;

  @Mixin VerifyFleet fleet;
  @Mixin VerifyLostNode lostNode;

  @Option(names = "--json", description = "Print the result as one JSON object.")
  boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException, RuleException {
    if (toleranceMillis < 0) {
      throw Refusal.badInput("--tolerance cannot be negative");
    }
    ApiClient client = cluster.client();
    if (fleet.simulators > 0) {
      fleet.collect(client, truth);
    }
    Truth logs = Truth.open(truth);
    RuleSet rules = RuleSets.compile(client.sets().texts()).all();
    if (rules.rules().isEmpty()) {
      throw Refusal.badInput("the cluster has no rules, so there is nothing to verify");
    }
    Outcome outcome;
    Claims claims;
    Queue<Verdict> verdicts = new ConcurrentLinkedQueue<>();
    try {
      var verifier = new Verifier(logs, Duration.ofMillis(toleranceMillis), System.err::println);
      KeyedHash key = hashKey == null ? null : new KeyedHash(Files.readAllBytes(hashKey));
      claims = ClusterClaims.fetch(client, truth, verifier.endMicros(), waitSeconds);
      Map<String, String> services = new HashMap<>();
      client.status().nodes().stream()
          .filter(node -> node.service() != null)
          .forEach(node -> services.put(node.name(), node.service()));
      outcome =
          verifier
              .serving(services)
              .check(rules, claims, key, lostNode.name == null ? null : verdicts::add);
    } catch (CannotVerify e) {
      throw Refusal.badInput(String.valueOf(e.getMessage()));
    }
    boolean keptLimits =
        lostNode.name == null || lostNode.check(logs, claims, outcome, List.copyOf(verdicts));
    if (json) {
      Out.json(outcome);
    } else {
      Out.paragraph(Text.safeLines(describe(outcome, keptLimits)));
    }
    return outcome.passed() && keptLimits ? Exit.OK : Exit.FAILED;
  }

  private static String describe(Outcome outcome, boolean keptLimits) {
    var text = new StringBuilder();
    outcome.details().forEach(detail -> text.append(detail).append('\n'));
    if (outcome.unjudged() + outcome.nearCutLogs() > 0) {
      text.append(
          String.format(
              Locale.ROOT,
              "Left out: %,d triggers under a gap that were too costly to judge, and %,d violations or reports that the lost end of a log could change%n",
              outcome.unjudged(),
              outcome.nearCutLogs()));
    }
    return text
        + String.format(
            Locale.ROOT,
            """
            %,d messages, %,d triggers, %,d violations
            %,d reported, %,d under a gap, %,d missed
            %,d false, %,d false links, %,d short chains, %,d late, %,d changed or lost
            %,d gaps; %.4f%% of triggers are unchecked (%.4f%% never checked); %,d reports are too close to call
            Delay until %s: p99 %,d ms, at most %,d ms
            %s\
            """,
            outcome.messages(),
            outcome.triggers(),
            outcome.violations(),
            outcome.reported(),
            outcome.underGap(),
            outcome.missed(),
            outcome.falseReports(),
            outcome.falseLinks(),
            outcome.shortChains(),
            outcome.late(),
            outcome.changed(),
            outcome.gaps(),
            100 * outcome.uncheckedShare(),
            100 * outcome.neverCheckedShare(),
            outcome.doubtful(),
            outcome.watched() ? "a client saw it" : "acknowledged (no watcher ran)",
            outcome.delayP99Ms(),
            outcome.delayMaxMs(),
            outcome.passed() && keptLimits
                ? "PASSED"
                : outcome.nothingChecked() ? "FAILED: nothing was checked" : "FAILED");
  }
}
