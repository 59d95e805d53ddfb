package io.causeline.dispatch;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import io.causeline.truth.Surroundings;
import io.causeline.truth.TruthClock;
import io.causeline.truth.TruthLog;
import io.causeline.workload.FreightTruth;
import io.causeline.workload.Generator;
import io.causeline.workload.Hardships;
import io.causeline.workload.Kind;
import io.causeline.workload.Load;
import io.causeline.workload.World;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.apache.pekko.actor.Address;
import org.apache.pekko.actor.AddressFromURIString;
import org.apache.pekko.actor.CoordinatedShutdown;
import org.apache.pekko.actor.typed.ActorSystem;
import org.apache.pekko.cluster.MemberStatus;
import org.apache.pekko.cluster.typed.Cluster;
import org.apache.pekko.cluster.typed.JoinSeedNodes;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one JVM of the dispatch application, and its share of the load. */
@Command(
    name = "dispatch",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "One JVM of a sharded Pekko freight application with planted bugs.")
public final class Dispatch implements Callable<Integer> {
  private static final String SYSTEM = "dispatch";
  private static final int WARM_UP_FLOWS_PER_SECOND = 50;
  private static final int EVENTS_PER_TICK = 1_000;
  private static final long QUIET_MS = 1_500;

  /** Covers the difference between the moments at which the JVMs began. */
  private static final double END_MARGIN_SECONDS = 1;

  @Option(names = "--index", required = true, description = "This JVM's place among the members.")
  int index;

  @Option(
      names = "--members",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Every JVM of the run.")
  List<String> members;

  @Option(
      names = "--founders",
      description = "How many members form the cluster; the rest join later. Default: all.")
  @Nullable Integer founders;

  @Option(
      names = "--generators",
      description = "How many members generate load. Default: the founders.")
  @Nullable Integer generators;

  @Option(
      names = "--leave",
      description = "Leave the cluster after --seconds. For a member that generates nothing.")
  boolean leave;

  @Option(
      names = "--start",
      paramLabel = "EPOCH_SECOND",
      description = "When second 0 of the load is. Default: after the warm-up and the ramp.")
  @Nullable Long startEpochSecond;

  @Option(
      names = "--hand-over",
      paramLabel = "SECOND",
      description =
          "With --start: founder N then leaves, and member N + founders takes on its load. Give it to both.")
  @Nullable Double handOverSecond;

  @Option(names = "--truth", description = "The folder for the ground-truth log.")
  @Nullable Path truth;

  @Option(
      names = "--journal",
      description = "Run event-sourced, with passivation, on this shared folder.")
  @Nullable Path journal;

  @Option(names = "--rate", description = "Messages a second, in all JVMs together.")
  long rate = 10_000;

  @Option(
      names = "--actors",
      description = "Live actors in all. Default: 4 for every 3 messages a second.")
  @Nullable Long actors;

  @Option(names = "--seconds", description = "How long new flows are started.")
  double seconds = 60;

  @Option(
      names = "--warm-up",
      description = "Seconds of light, healthy traffic first, once shards are placed.")
  double warmUpSeconds = 3;

  @Option(names = "--ramp", description = "Seconds in which the rate then climbs, before second 0.")
  double rampSeconds;

  @Option(names = "--burst", description = "Multiplies the rate during the burst.")
  double burst = 1;

  @Option(names = "--burst-start", description = "The second at which the burst begins.")
  double burstStart = 20;

  @Option(names = "--burst-seconds", description = "How long the burst lasts.")
  double burstSeconds = 30;

  @Option(names = "--bug-rate", description = "The share of flows with a planted bug.")
  double bugRate = 0.02;

  @Option(
      names = "--entrances",
      description = "Let a third of the flows in through HTTP, a stream and a pool of threads.")
  boolean entrances;

  @Option(names = "--text-ids", description = "Ids are text of about a UUID's length.")
  boolean textIds;

  @Option(
      names = "--skip",
      description = "Flows to pass over, so as to use no shipment of an earlier run.")
  long skippedFlows;

  @Option(names = "--seed")
  long seed = 1;

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new Dispatch())
            .setExecutionExceptionHandler((failure, command, parsed) -> explain(failure))
            .execute(args));
  }

  private static int explain(Exception failure) throws Exception {
    if (!(failure instanceof IllegalArgumentException || failure instanceof IOException)) {
      throw failure;
    }
    System.err.println(failure);
    return CommandLine.ExitCode.USAGE;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (index < 0 || index >= members.size()) {
      throw new IllegalArgumentException("--index must be from 0 to " + (members.size() - 1));
    }
    if (handOverSecond != null && startEpochSecond == null) {
      throw new IllegalArgumentException("--hand-over needs --start");
    }
    String name = SYSTEM + "-" + index;
    Load load =
        new Load(
                rate,
                seconds,
                bugRate,
                List.of(),
                new Load.Burst(burst, burstStart, burstSeconds),
                rampSeconds)
            .with(new Hardships(false, 0, textIds, false));
    Tag.textIds = textIds;
    World world = new World(seed, load, actors == null ? World.referenceActors(rate) : actors);
    TruthLog log =
        truth == null
            ? null
            : TruthLog.create(truth, index, name, FreightTruth.schema(load), TruthClock.of(truth));
    int lanes = generators == null ? founderCount() : generators;
    Site site = new Site(index, world, log, journal != null, new Races(lanes));
    ActorSystem<Void> system = ActorSystem.create(site.guardian(), SYSTEM, config());
    site.awaitRegions();
    join(Cluster.get(system));
    System.out.println(name + " is up");

    if (isSuccessor()) {
      generate(new Generator(world, load, index - founderCount(), lanes), site, system);
    } else if (index < lanes) {
      // A thread's own waits cause all that it sends later, and placing takes over a thousand
      // events. Joining the thread would be such a wait, and a latch is none.
      var placed = new CountDownLatch(1);
      Runnable place =
          () -> {
            try {
              placement().placeAll(system);
            } finally {
              placed.countDown();
            }
          };
      new Thread(place, "placing").start();
      placed.await();
      generate(new Generator(world, load, index, lanes), site, system);
    } else {
      pause(leave ? seconds : warmUpSeconds + rampSeconds + seconds + Generator.TAIL_SECONDS);
    }
    boolean handsOver = handOverSecond != null && !isSuccessor();
    // As in a real deploy, a member leaves only once the one that replaces it is ready.
    while (handsOver
        && !Cluster.get(system).isTerminated()
        && !isUp(Cluster.get(system), members.get(index + founderCount()))) {
      Thread.sleep(100);
    }
    if (leave || handsOver) {
      CoordinatedShutdown.get(system).runAll(CoordinatedShutdown.clusterLeavingReason());
    } else {
      awaitQuiet(site);
      site.end(system);
    }
    system.getWhenTerminated().toCompletableFuture().join();
    if (log != null) {
      log.close();
    }
    System.out.println(name + " handled " + site.steps().sum() + " messages");
    return 0;
  }

  private Config config() {
    Address self = address(members.get(index));
    return ConfigFactory.parseMap(
            Map.of(
                "pekko.remote.artery.canonical.hostname", self.host().get(),
                "pekko.remote.artery.canonical.port", self.port().get(),
                "pekko.cluster.min-nr-of-members", founderCount(),
                "pekko.cluster.sharding.number-of-shards", placement().shards(),
                "folder-journal.folder", String.valueOf(journal)))
        .withFallback(ConfigFactory.load());
  }

  private void join(Cluster cluster) throws InterruptedException {
    // Member 0 may have left by the time that a successor starts.
    String seed = members.get(isSuccessor() ? index - founderCount() : 0);
    cluster.manager().tell(new JoinSeedNodes(List.of(address(seed))));
    while (!cluster.selfMember().status().equals(MemberStatus.up())) {
      Thread.sleep(20);
    }
  }

  private static boolean isUp(Cluster cluster, String member) {
    return StreamSupport.stream(cluster.state().getMembers().spliterator(), false)
        .anyMatch(
            each ->
                each.address().equals(address(member)) && each.status().equals(MemberStatus.up()));
  }

  private void generate(Generator generator, Site site, ActorSystem<?> system)
      throws InterruptedException {
    generator.skip(skippedFlows);
    Lane root = Lane.ofThread(site.truth(), Surroundings.FRAMEWORK);
    try (Entrances others = entrances ? new Entrances(site, system, root) : null) {
      generate(
          generator,
          site,
          (key, message) -> {
            if (others == null || !others.admit(key, message)) {
              site.locate(Kind.GATEWAY, index)
                  .tell(new Tag(message, root.send(message), false, null).attach());
            }
          });
    }
  }

  private void generate(Generator generator, Site site, Generator.Sink gateway)
      throws InterruptedException {
    double from = -rampSeconds;
    double until = Double.POSITIVE_INFINITY;
    if (handOverSecond != null && isSuccessor()) {
      // The load follows from the seed, so a successor reaches its place by running through it.
      from = handOverSecond;
      Generator.Sink nowhere = (key, message) -> {};
      IntStream.range(0, warmUpFlows()).forEach(flow -> generator.warmUp(nowhere));
      generator.advanceTo(from, Integer.MAX_VALUE, nowhere);
    } else {
      until = Objects.requireNonNullElse(handOverSecond, until);
      for (int i = 0; i < warmUpFlows(); i++) {
        generator.warmUp(gateway);
        pause(1.0 / WARM_UP_FLOWS_PER_SECOND);
      }
    }
    double secondsToGo =
        startEpochSecond == null
            ? rampSeconds
            : startEpochSecond - System.currentTimeMillis() / 1e3;
    if (secondsToGo + from < 0) {
      System.out.printf("%s-%d WAS NOT READY until second %.0f%n", SYSTEM, index, -secondsToGo);
    }
    long began = System.nanoTime();
    pause(Math.max(0, secondsToGo + from));
    Progress progress = new Progress(SYSTEM + "-" + index, site, from);
    for (double second = from; second < until && !generator.isDone(); Thread.sleep(1)) {
      second = (System.nanoTime() - began) / 1e9 - secondsToGo;
      generator.advanceTo(
          Math.min(second, until), second < until ? EVENTS_PER_TICK : Integer.MAX_VALUE, gateway);
      progress.printIfDue(second);
    }
  }

  private int warmUpFlows() {
    return (int) Math.ceil(warmUpSeconds * WARM_UP_FLOWS_PER_SECOND);
  }

  private boolean isSuccessor() {
    return handOverSecond != null && index >= founderCount();
  }

  private static void awaitQuiet(Site site) throws InterruptedException {
    pause(END_MARGIN_SECONDS);
    for (long before = -1; before != site.steps().sum(); Thread.sleep(QUIET_MS)) {
      before = site.steps().sum();
    }
  }

  private Placement placement() {
    return new Placement(members.size());
  }

  private int founderCount() {
    return founders == null ? members.size() : founders;
  }

  private static Address address(String member) {
    return AddressFromURIString.parse("pekko://" + SYSTEM + "@" + member);
  }

  private static void pause(double seconds) throws InterruptedException {
    Thread.sleep(Math.round(seconds * 1_000));
  }
}
