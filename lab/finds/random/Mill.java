import com.typesafe.config.ConfigFactory;
import java.io.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import org.apache.pekko.actor.*;
import org.apache.pekko.cluster.*;
import org.apache.pekko.cluster.sharding.*;

/**
 * Random flows among sharded entities, with a log of every event. Arguments: RUN HOST PORT SEEDS
 * HOSTS LOG RATE.
 */
public class Mill {
  public static class M implements Serializable {
    long k, id, seed;
    int left;
  }

  public static class Begin extends M {}

  public static class End extends M {}

  public static class X extends M {}

  public static class Y extends M {}

  public static class Z extends M {}

  public static class Wait extends M {}

  static final AtomicLong ids = new AtomicLong();
  static final String[] KINDS = {"A", "B", "C"};
  static final Map<String, ActorRef> regions = new ConcurrentHashMap<>();
  static final Map<String, Long> roots = new ConcurrentHashMap<>();
  static final AtomicReference<M> due = new AtomicReference<>();
  static final Queue<long[]> open = new ConcurrentLinkedQueue<>();
  static FileOutputStream out;
  static String[] hosts;
  static String port;

  static void log(String what, String actor, long life, M m, long cause) {
    Instant now = Instant.now();
    String line =
        (now.getEpochSecond() * 1_000_000 + now.getNano() / 1000)
            + " "
            + what
            + " "
            + actor
            + " "
            + life
            + " "
            + (m == null ? "- 0 0" : m.getClass().getSimpleName() + " " + m.k + " " + m.id)
            + " "
            + cause
            + "\n";
    try {
      out.write(line.getBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static M fill(M m, long k, int left, long seed) {
    m.k = k;
    m.left = left;
    m.seed = seed;
    m.id = ids.incrementAndGet();
    return m;
  }

  public static class Worker extends AbstractActorWithTimers {
    final String kind, me;
    final long life = ids.incrementAndGet();

    public Worker(String kind) {
      this.kind = kind;
      me = kind + "/" + (kind.equals("Hub") ? life : self().path().name());
      log("start", me, life, null, 0);
    }

    @Override
    public void postStop() {
      log("stop", me, life, null, 0);
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder().match(M.class, this::step).build();
    }

    void step(M m) {
      log("receive", me, life, m, 0);
      var dice = new SplittableRandom(m.seed);
      boolean hub = kind.equals("Hub");
      int left = m.left;
      while (left > 0) {
        int share = dice.nextInt(4) == 0 ? 1 + dice.nextInt(left) : left;
        left -= share;
        if (!hub && dice.nextInt(4) == 0) {
          M next = fill(new Wait(), m.k, share - 1, dice.nextLong());
          log("send", me, life, next, m.id);
          getTimers().startSingleTimer(next.id, next, Duration.ofMillis(20 + dice.nextInt(2500)));
          continue;
        }
        M next =
            fill(
                switch (dice.nextInt(3)) {
                  case 0 -> new X();
                  case 1 -> new Y();
                  default -> new Z();
                },
                m.k,
                share - 1,
                dice.nextLong());
        log("send", me, life, next, m.id);
        if (m.k % 5 == 0 && dice.nextInt(4) == 0) {
          getContext()
              .actorSelection(
                  "pekko://mill@" + hosts[dice.nextInt(hosts.length)] + ":" + port + "/user/hub")
              .tell(next, ActorRef.noSender());
        } else {
          regions.get(KINDS[dice.nextInt(3)]).tell(next, ActorRef.noSender());
        }
      }
      if (!hub && (m instanceof End || dice.nextInt(12) == 0)) {
        getContext().getParent().tell(new ShardRegion.Passivate(PoisonPill.getInstance()), self());
      }
    }
  }

  static void begin(M begin, String source) {
    if (begin != null) {
      sendFromOutside(begin, source);
      open.add(new long[] {begin.k, System.nanoTime() + 20_000_000_000L});
    }
  }

  static void sendFromOutside(M m, String source) {
    long root = roots.computeIfAbsent(source, unused -> ids.incrementAndGet());
    log("send", "root/" + root, root, m, 0);
    regions.get("A").tell(m, ActorRef.noSender());
  }

  public static void main(String[] args) throws Exception {
    long run = Long.parseLong(args[0]);
    ids.set(run * 100_000_000);
    port = args[2];
    hosts = args[4].split(",");
    out = new FileOutputStream(args[5], true);
    var system =
        ActorSystem.create(
            "mill",
            ConfigFactory.parseString(
                    """
pekko.loglevel = WARNING
pekko.log-dead-letters = off
pekko.actor { provider = cluster, allow-java-serialization = on, warn-about-java-serializer-usage = off }
pekko.actor.default-dispatcher.fork-join-executor { parallelism-min = 2, parallelism-max = 3 }
pekko.remote.artery.canonical { hostname = "%s", port = %s }
pekko.coordinated-shutdown.exit-jvm = on
pekko.cluster {
  downing-provider-class = "org.apache.pekko.cluster.sbr.SplitBrainResolverProvider"
  split-brain-resolver { stable-after = 4s, down-all-when-unstable = off }
  jmx.enabled = off
  gossip-interval = 300ms
  leader-actions-interval = 300ms
  seed-node-timeout = 1s
  sharding { retry-interval = 500ms, rebalance-interval = 3s, passivation.strategy = none
    least-shard-allocation-strategy { rebalance-absolute-limit = 4, rebalance-relative-limit = 0.3 } }
}
"""
                        .formatted(args[1], port))
                .withFallback(ConfigFactory.load()));
    for (String kind : KINDS) {
      regions.put(
          kind,
          ClusterSharding.get(system)
              .start(
                  kind,
                  Props.create(Worker.class, kind),
                  ClusterShardingSettings.create(system),
                  new ShardRegion.MessageExtractor() {
                    public String entityId(Object m) {
                      return m instanceof M x ? "" + x.k : null;
                    }

                    public Object entityMessage(Object m) {
                      return m;
                    }

                    public String shardId(Object m) {
                      return m instanceof M x
                          ? ""
                              + Math.floorMod(
                                  new SplittableRandom(x.k * 31 + kind.hashCode()).nextInt(), 12)
                          : null;
                    }
                  }));
    }
    system.actorOf(Props.create(Worker.class, "Hub"), "hub");
    var cluster = Cluster.get(system);
    cluster.joinSeedNodes(
        Arrays.stream(args[3].split(","))
            .map(h -> AddressFromURIString.parse("pekko://mill@" + h + ":" + port))
            .toList());
    while (!cluster.selfMember().status().equals(MemberStatus.up())) {
      Thread.sleep(50);
    }
    System.out.println("up " + run);
    var dice = new SplittableRandom(run + Long.getLong("seed", 0) * 1000);
    File folder = new File(args[5]).getParentFile();
    Elders.start(
        system,
        Arrays.stream(hosts).map(h -> "pekko://mill@" + h + ":" + port + "/user/office").toList(),
        () -> !new File(folder, "healing").exists(),
        source -> begin(due.getAndSet(null), source));
    for (long k = run * 100_000; ; k++) {
      if (!new File(folder, "quiet").exists()) {
        // This thread begins the flows that no elder has taken in time.
        begin(due.getAndSet(fill(new Begin(), k, 6 + dice.nextInt(10), dice.nextLong())), "main");
      }
      while (!open.isEmpty() && open.peek()[1] < System.nanoTime()) {
        sendFromOutside(fill(new End(), open.poll()[0], 0, 0), "main");
      }
      Thread.sleep(1 + dice.nextInt(2000 / Integer.parseInt(args[6])));
    }
  }
}
