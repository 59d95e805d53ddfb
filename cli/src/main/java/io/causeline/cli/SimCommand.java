package io.causeline.cli;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.monitor.MonitorAddress;
import io.causeline.recorder.RecorderConfig;
import io.causeline.rules.RuleException;
import io.causeline.simulator.Figures;
import io.causeline.simulator.Fleet;
import io.causeline.simulator.FleetMember;
import io.causeline.simulator.Settings;
import io.causeline.simulator.Simulation;
import io.causeline.truth.TruthClock;
import io.causeline.workload.Hardships;
import io.causeline.workload.Load;
import io.causeline.workload.RuleFile;
import io.causeline.workload.Script;
import io.causeline.workload.World;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "sim",
    sortOptions = false,
    showDefaultValues = true,
    description = "Run simulated actor nodes against the cluster, and write their ground truth.")
final class SimCommand implements Callable<Integer> {
  private static final long RATE_PER_THREAD = 250_000;
  private static final int RULES_TRIES = 20;
  private static final long STAGGER_MILLIS = 20;
  private static final int ROOMY_NODES_MAX = 50;

  @Mixin ClusterOptions cluster;

  @Option(
      names = "--truth",
      paramLabel = "T",
      required = true,
      description = "A new folder for the ground truth.")
  Path truth;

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

  @Option(
      names = "--kill",
      paramLabel = "NODE=SECOND",
      description = "Kill a node, numbered from 0, at that second.")
  @Nullable Map<Integer, Double> kills;

  @Option(
      names = "--pause",
      paramLabel = "NODE=SECOND",
      description = "Freeze a node at that second.")
  @Nullable Map<Integer, Double> pauses;

  @Option(names = "--pause-seconds", paramLabel = "N", description = "How long a pause lasts.")
  double pauseSeconds = 8;

  @Option(
      names = "--removal-seconds",
      paramLabel = "N",
      description = "How long a dead node stays in its cluster.")
  double removalSeconds = 1;

  @Option(
      names = "--peers",
      paramLabel = "HOST:PORT",
      split = ",",
      description =
          "Every process of a run that has several. Each uses one port for each thread, from PORT up.")
  @Nullable List<String> peers;

  @Option(
      names = "--process",
      paramLabel = "I",
      description = "This process's place among the peers. Process 0 installs the rules.")
  int process;

  @Option(
      names = "--collector",
      paramLabel = "HOST:PORT",
      description =
          "In place of --peers: the 'verify --simulators' that leads a run on many machines.")
  @Nullable MonitorAddress collector;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      description = "With --collector: where the other simulators reach this one.")
  @Nullable MonitorAddress address;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Threads in each process. Default: one for every 250,000 messages a second.")
  @Nullable Integer threads;

  @Option(names = "--json", description = "Print the achieved figures as one JSON object.")
  boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException, RuleException {
    String ruleText = rules == null ? RuleFile.REFERENCE.text() : CheckedRules.read(rules).text();
    if (collector == null && address == null) {
      return simulate(ruleText, TruthClock.of(truth), Fleet.NONE);
    } else if (collector == null || address == null || peers != null) {
      throw Refusal.badInput("give --collector with --address, and without --peers");
    }
    try (var member =
        new FleetMember(
            collector.toString(),
            address.toString(),
            cluster.agentAddresses(),
            load().peakRate(),
            truth)) {
      peers = member.machines();
      process = peers.indexOf(address.toString());
      // A thousand first connections at one moment would time out on the monitors.
      Thread.sleep(process * STAGGER_MILLIS);
      int exit = simulate(ruleText, TruthClock.following(collector.toString()), member);
      member.finish();
      return exit;
    }
  }

  private int simulate(String ruleText, TruthClock clock, Fleet fleet)
      throws IOException, InterruptedException, RuleException {
    int processes = peers == null ? 1 : peers.size();
    int needed = (int) Math.ceil(rate * burst / processes / RATE_PER_THREAD);
    int workers = threads != null ? threads : Math.max(1, Math.min(nodes / processes, needed));
    if (process < 0 || process >= processes || workers < 1) {
      throw Refusal.badInput(
          "--process must be from 0 to " + (processes - 1) + ", and --threads at least 1");
    }
    Settings settings = settings(workers);
    List<String> monitors = cluster.agentAddresses();
    Path credentials = cluster.agentCredentials();
    var host =
        new Simulation.Host(
            process * workers,
            workers,
            truth,
            name ->
                sized(RecorderConfig.of(name, monitors).withCredentials(credentials), processes),
            clock,
            fleet);

    ApiClient client = cluster.client();
    install(client, ruleText);
    Figures figures;
    try (Watcher unused = process == 0 && collector == null ? Watcher.start(client, truth) : null) {
      figures = Simulation.run(settings, host);
    }
    if (figures.shortfall() != null) {
      System.err.println("THE SIMULATORS DID NOT HOLD THEIR RATE: " + figures.shortfall());
    }
    Map<String, Object> summary = figures.summary(ruleText);
    if (json) {
      Out.json(summary);
    } else {
      summary.forEach((name, value) -> Out.line("%-40s %s".formatted(name, value)));
    }
    return Exit.OK;
  }

  /** The agent's own buffers, unless so many nodes share a process that they would not fit. */
  private RecorderConfig sized(RecorderConfig config, int processes) {
    return nodes / processes <= ROOMY_NODES_MAX ? config : config.withSizes(1 << 15, 4 << 20);
  }

  private void install(ApiClient client, String ruleText)
      throws InterruptedException, RuleException {
    for (int waited = 0; ; waited++) {
      String installed;
      try {
        installed = client.rules().text();
      } catch (Refusal refusal) {
        // A machine of a fleet that gave up here would be lost to the run.
        if (collector == null || !refusal.isUnavailable() || waited >= RULES_TRIES) {
          throw refusal;
        }
        Thread.sleep(1_000);
        continue;
      }
      String next = SimRules.next(installed, ruleText);
      if (next.equals(installed)) {
        return;
      }
      if (process == 0) {
        client.applyRules(rules == null ? RuleFile.REFERENCE.fileName() : rules.toString(), next);
        if (!next.equals(ruleText)) {
          System.err.println("The cluster's own rules stay, and the simulator's now follow them");
        }
        return;
      }
      if (waited > Simulation.START_LIMIT.toSeconds()) {
        throw Refusal.unavailable("process 0 has not installed these rules");
      }
      Thread.sleep(1_000);
    }
  }

  private Settings settings(int workers) throws IOException {
    List<Settings.Fault> faults = new ArrayList<>();
    if (kills != null) {
      kills.forEach((node, at) -> faults.add(Settings.Fault.kill(node, at)));
    }
    if (pauses != null) {
      pauses.forEach((node, at) -> faults.add(new Settings.Fault(node, at, pauseSeconds)));
    }
    try {
      return new Settings(
          seed,
          nodes,
          actors == null ? World.referenceActors(rate) : actors,
          load(),
          addresses(workers),
          faults,
          removalSeconds);
    } catch (IllegalArgumentException e) {
      throw Refusal.badInput(String.valueOf(e.getMessage()));
    }
  }

  private Load load() {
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
          new Hardships(awkward, oldAckSeconds));
    } catch (IllegalArgumentException e) {
      throw Refusal.badInput(String.valueOf(e.getMessage()));
    }
  }

  private List<InetSocketAddress> addresses(int workers) throws IOException {
    if (peers == null) {
      return Simulation.oneProcess(workers);
    }
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (String peer : peers) {
      URI uri = URI.create("sim://" + peer);
      if (uri.getPort() < 0) {
        throw Refusal.badInput(peer + ": a peer is HOST:PORT");
      }
      InetAddress machine = InetAddress.getByName(uri.getHost());
      for (int worker = 0; worker < workers; worker++) {
        addresses.add(new InetSocketAddress(machine, uri.getPort() + worker));
      }
    }
    return addresses;
  }
}
