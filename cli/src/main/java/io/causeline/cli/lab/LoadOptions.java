package io.causeline.cli.lab;

import io.causeline.api.Refusal;
import io.causeline.cli.rules.CheckedRules;
import io.causeline.rules.RuleException;
import io.causeline.workload.Hardships;
import io.causeline.workload.Load;
import io.causeline.workload.RuleFile;
import io.causeline.workload.Script;
import io.causeline.workload.World;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say what a simulated run does. */
final class LoadOptions {
  @Option(names = "--nodes", paramLabel = "N", description = "Simulated nodes, in all processes.")
  int nodes = 40;

  @Option(
      names = "--actors",
      paramLabel = "N",
      description = "Live actors. Default: 4 for every 3 messages a second.")
  @Nullable Long actors;

  @Option(names = "--rate", paramLabel = "N", description = "Messages a second, in all processes.")
  long rate = 150_000;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "How long flows are started. Open ones then finish, in about 11 s.")
  double seconds = 60;

  @Option(
      names = "--ramp",
      paramLabel = "SECONDS",
      description =
          "First climb from a twentieth of the rate. Other times count from the ramp's end.")
  double rampSeconds;

  @Option(names = "--seed", paramLabel = "N", description = "Fixes every flow.")
  long seed = 1;

  @Option(
      names = "--rules",
      paramLabel = "FILE",
      description = "Rules to install beside the cluster's own. Default: the 20 reference rules.")
  @Nullable Path rules;

  @Option(
      names = "--bug-rate",
      paramLabel = "SHARE",
      description = "Flows with a planted bug. With 0 no rule is broken.")
  double bugRate = Load.REFERENCE_BUG_RATE;

  @Option(
      names = "--bugs",
      paramLabel = "SCRIPT",
      split = ",",
      description = "Plant only these, such as ACK_UNHEARD.")
  @Nullable List<Script> bugs;

  @Option(
      names = "--awkward",
      description = "Slow hops, long chains, acks that travel with no key, and one very busy node.")
  boolean awkward;

  @Option(
      names = "--old-acks",
      paramLabel = "SECONDS",
      description = "A third of the releases come at least this long after their ack.")
  double oldAckSeconds;

  @Option(names = "--text-ids", description = "Ids are text of about a UUID's length.")
  boolean textIds;

  @Option(names = "--slow-hops", description = "One hop in n takes n ms or more, up to 400 ms.")
  boolean slowHops;

  @Option(names = "--burst", paramLabel = "X", description = "Multiply the rate for a while.")
  double burst = 1;

  @Option(
      names = "--burst-start",
      paramLabel = "SECONDS",
      description = "Default: a quarter into the run.")
  @Nullable Double burstStart;

  @Option(
      names = "--burst-seconds",
      paramLabel = "N",
      description = "Default: half of the run, and at most 30.")
  @Nullable Double burstSeconds;

  String ruleText() throws RuleException {
    return rules == null ? RuleFile.REFERENCE.text() : CheckedRules.read(rules).text();
  }

  String rulesName() {
    return rules == null ? RuleFile.REFERENCE.fileName() : rules.toString();
  }

  long actors() {
    return actors == null ? World.referenceActors(rate) : actors;
  }

  Load load() {
    var surge =
        new Load.Burst(
            burst,
            burstStart == null ? seconds / 4 : burstStart,
            burstSeconds == null ? Math.min(30, seconds / 2) : burstSeconds);
    try {
      return new Load(
          rate,
          seconds,
          bugRate,
          bugs == null ? List.of() : bugs,
          surge,
          rampSeconds,
          new Hardships(awkward, oldAckSeconds, textIds, slowHops));
    } catch (IllegalArgumentException e) {
      throw Refusal.badInput(String.valueOf(e.getMessage()));
    }
  }
}
