package io.causeline.cli.lab;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.recorder.RecorderConfig;
import io.causeline.rules.RuleException;
import io.causeline.simulator.Deaths;
import io.causeline.simulator.Figures;
import io.causeline.simulator.Fleet;
import io.causeline.simulator.FleetDay;
import io.causeline.simulator.FleetMember;
import io.causeline.simulator.Settings;
import io.causeline.simulator.Simulation;
import io.causeline.truth.TruthClock;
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
public final class SimCommand implements Callable<Integer> {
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

  @Mixin LoadOptions workload;

  @Option(
      names = "--kill",
      paramLabel = "NODE=SECOND",
      description = "Kill a node, numbered from 0, at that second.")
  @Nullable Map<Integer, Double> kills;

  /** What a kill kills. */
  enum Death {
    MACHINE,
    CONTAINER
  }

  @Option(
      names = "--deaths",
      paramLabel = "machine|container",
      description =
          "What --kill kills. A machine takes its last records with it."
              + " A container leaves its files to a successor, which joins.")
  Death death = Death.MACHINE;

  @Option(
      names = "--witness-seconds",
      paramLabel = "N",
      description = "How long until a death is told. Default: never, or 2 for a container.")
  @Nullable Double witnessSeconds;

  @Option(
      names = "--deploy",
      paramLabel = "NODE=SECOND",
      description =
          "At that second a new node joins and takes over that one's actors, and it exits.")
  @Nullable Map<Integer, Double> deploys;

  @Option(names = "--all-peers", description = "Associate each node with all others, and not two.")
  boolean allPeers;

  @Option(
      names = "--pause",
      paramLabel = "NODE=SECOND",
      description = "Freeze a node at that second.")
  @Nullable Map<Integer, Double> pauses;

  @Option(names = "--pause-seconds", paramLabel = "N", description = "How long a pause lasts.")
  double pauseSeconds = 8;

  @Option(
      names = "--fleet-day",
      description =
          "In every ten minutes, replace each node, kill 30 containers, freeze 10 nodes and lose some machines."
              + " One node is 400 ms from the monitors.")
  boolean fleetDay;

  @Option(
      names = "--lost-machines",
      paramLabel = "N",
      description = "How many machines --fleet-day loses. A witness tells of each after 30 s.")
  int lostMachines = FleetDay.LOST_MACHINES;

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
    String ruleText = workload.ruleText();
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
            workload.load().peakRate(),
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
    int needed = (int) Math.ceil(workload.load().peakRate() / processes / RATE_PER_THREAD);
    int workers =
        threads != null ? threads : Math.max(1, Math.min(workload.nodes / processes, needed));
    if (process < 0 || process >= processes || workers < 1) {
      throw Refusal.badInput(
          "--process must be from 0 to " + (processes - 1) + ", and --threads at least 1");
    }
    FleetDay day = fleetDay ? day() : null;
    Settings settings = settings(workers, day);
    List<String> monitors = cluster.agentAddresses();
    Path credentials = cluster.agentCredentials();
    var host =
        new Simulation.Host(
            process * workers,
            workers,
            truth,
            name ->
                sized(RecorderConfig.of(name, monitors).withCredentials(credentials), processes),
            day == null ? Map.of() : day.slowLinks(),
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
    print(figures.summary(ruleText), json);
    return Exit.OK;
  }

  static void print(Map<String, Object> summary, boolean json) {
    if (json) {
      Out.json(summary);
    } else {
      summary.forEach((name, value) -> Out.line("%-40s %s".formatted(name, value)));
    }
  }

  /** The agent's own buffers, unless so many nodes share a process that they would not fit. */
  private RecorderConfig sized(RecorderConfig config, int processes) {
    return workload.nodes / processes <= ROOMY_NODES_MAX
        ? config
        : config.withSizes(1 << 15, 4 << 20);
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
        client.applyRules(workload.rulesName(), next);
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

  private FleetDay day() {
    try {
      return new FleetDay(workload.seed, workload.nodes, workload.seconds, lostMachines);
    } catch (IllegalArgumentException e) {
      throw Refusal.badInput(String.valueOf(e.getMessage()));
    }
  }

  private Settings settings(int workers, @Nullable FleetDay day) throws IOException {
    List<Settings.Fault> faults = new ArrayList<>();
    if (kills != null) {
      kills.forEach((node, at) -> faults.add(Settings.Fault.kill(node, at)));
    }
    if (pauses != null) {
      pauses.forEach((node, at) -> faults.add(new Settings.Fault(node, at, pauseSeconds)));
    }
    List<Settings.Deploy> replacements = new ArrayList<>();
    if (deploys != null) {
      deploys.forEach((node, at) -> replacements.add(new Settings.Deploy(node, at)));
    }
    if (day != null) {
      faults.addAll(day.faults());
      replacements.addAll(day.deploys());
    }
    boolean container = death == Death.CONTAINER;
    double usualWitness = container ? Deaths.RESTART_SECONDS : Double.POSITIVE_INFINITY;
    try {
      return new Settings(
          workload.seed,
          workload.nodes,
          workload.actors(),
          workload.load(),
          addresses(workers),
          faults,
          removalSeconds,
          new Deaths(container, witnessSeconds == null ? usualWitness : witnessSeconds),
          replacements,
          allPeers);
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
