import com.typesafe.config.ConfigFactory;
import java.io.*;
import java.nio.*;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.*;
import java.util.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.apache.pekko.actor.*;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.PostStop;
import org.apache.pekko.actor.typed.javadsl.ActorContext;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.actor.typed.javadsl.StashBuffer;
import org.apache.pekko.actor.typed.javadsl.TimerScheduler;
import org.apache.pekko.cluster.*;
import org.apache.pekko.cluster.sharding.*;

/**
 * Random flows among sharded entities that stash, dawdle and look for actors that may be gone, with
 * a log of every event at its true time. Arguments: RUN HOST PORT SEEDS HOSTS LOG RATE.
 */
public class Weir {
  public static class M implements Serializable {
    long k, id, seed;
    int left;
    String home;
  }

  public static class Begin extends M {}

  public static class End extends M {}

  public static class X extends M {}

  public static class Y extends M {}

  public static class Z extends M {}

  public static class Wait extends M {}

  static final AtomicLong ids = new AtomicLong();
  static final String[] KINDS = {"A", "B", "C"};
  static final Map<String, ActorRef> regions = new java.util.concurrent.ConcurrentHashMap<>();
  static FileOutputStream out;
  static String[] hosts;
  static String port;
  static ActorSystem system;
  static ByteBuffer clocks;

  /** The true time in microseconds, whatever skew/own_clocks.c does to the wall clock. */
  static long now() {
    while (true) {
      long ahead = clocks.getLong(24);
      Instant now = Instant.now();
      if (ahead == clocks.getLong(24)) {
        return now.getEpochSecond() * 1_000_000 + (now.getNano() - ahead) / 1000;
      }
    }
  }

  static void log(String what, String actor, long life, M m, long cause) {
    String line =
        now()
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

  /** What every kind of actor does with a message. */
  static class Life {
    final String kind, me;
    final long life = ids.incrementAndGet();
    final Set<Long> stashed = new HashSet<>();
    final ActorRef self, parent;

    Life(String kind, ActorRef self, ActorRef parent) {
      this.kind = kind;
      this.self = self;
      this.parent = parent;
      me = kind + "/" + (kind.equals("Hub") ? life : self.path().name());
      log("start", me, life, null, 0);
    }

    void stopped() {
      log("stop", me, life, null, 0);
    }

    static void dawdle(SplittableRandom dice, int oneIn) {
      int millis = dice.nextInt(12) == 0 ? 4000 + dice.nextInt(8000) : 60 + dice.nextInt(1200);
      if (dice.nextInt(oneIn) == 0) {
        try {
          Thread.sleep(Math.min(millis, Long.getLong("slowest", millis)));
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
        }
      }
    }

    boolean stashes(M m) {
      var dice = new SplittableRandom(m.seed + 1);
      if (dice.nextInt(8) != 0 || !stashed.add(m.id)) {
        return false;
      }
      log("stash", me, life, m, 0);
      dawdle(dice, 2);
      return true;
    }

    void step(M m, BiConsumer<M, Duration> timer) {
      log("receive", me, life, m, 0);
      var dice = new SplittableRandom(m.seed);
      boolean entity = kind.length() == 1;
      if (entity && !(m instanceof End)) {
        dawdle(dice, 8);
      }
      for (int left = m.left; left > 0; ) {
        int share = dice.nextInt(3) == 0 ? 1 + dice.nextInt(left) : left;
        left -= share;
        boolean waits = entity && dice.nextInt(3) == 0;
        M next = waits ? new Wait() : List.of(new X(), new Y(), new Z()).get(dice.nextInt(3));
        fill(next, m.k, share - 1, dice.nextLong()).home = m.home;
        log("send", me, life, next, m.id);
        if (waits && dice.nextBoolean()) {
          timer.accept(next, Duration.ofMillis(20 + dice.nextInt(2500)));
        } else if (waits) {
          log("probe", me, life, next, m.id);
          select(m.home, "" + m.k).tell(new Identify(next), self);
        } else if (entity && dice.nextInt(7) == 0) {
          left += next.left / 2; // The kid may be gone, and the flow should go on.
          next.left -= next.left / 2;
          select(m.home, "" + m.k).tell(next, ActorRef.noSender());
        } else if (m.k % 5 == 0 && dice.nextInt(4) == 0) {
          select(hosts[dice.nextInt(hosts.length)], "hub").tell(next, ActorRef.noSender());
        } else {
          regions.get(KINDS[dice.nextInt(3)]).tell(next, ActorRef.noSender());
        }
      }
      if (entity && (m instanceof End || dice.nextInt(12) == 0)) {
        parent.tell(new ShardRegion.Passivate(PoisonPill.getInstance()), self);
      }
    }
  }

  static ActorSelection select(String host, String name) {
    return system.actorSelection("pekko://mill@" + host + ":" + port + "/user/" + name);
  }

  static M unwrap(Object message) {
    return (M) (message instanceof ActorIdentity answer ? answer.correlationId() : message);
  }

  /** A and the hubs have no stash, so their steps are sure from the start. */
  public static class Plain extends AbstractActorWithTimers {
    final Life life;

    public Plain(String kind) {
      life = new Life(kind, self(), getContext().getParent());
    }

    @Override
    public void postStop() {
      life.stopped();
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .matchAny(m -> life.step(unwrap(m), (n, d) -> getTimers().startSingleTimer(n.id, n, d)))
          .build();
    }
  }

  /** Each flow has one, which stops after its first step. Entities then find it gone. */
  public static class Kid extends AbstractActor {
    final Life life = new Life("Kid", self(), null);

    @Override
    public void postStop() {
      life.stopped();
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(
              M.class,
              m -> {
                life.step(m, null);
                getContext().stop(self());
              })
          .build();
    }
  }

  /** B is a classic actor with a stash. */
  public static class Stashing extends AbstractActorWithStash {
    final Life life = new Life("B", self(), getContext().getParent());

    @Override
    public void postStop() {
      life.stopped();
    }

    void later(M m, Duration delay) {
      system.scheduler().scheduleOnce(delay, self(), m, system.dispatcher(), self());
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .matchAny(
              m -> {
                if (life.stashes(unwrap(m))) {
                  stash();
                } else {
                  life.step(unwrap(m), this::later);
                  unstashAll();
                }
              })
          .build();
    }
  }

  /** C is a typed actor with a stash. */
  static Behavior<Object> typed(
      ActorContext<Object> context, TimerScheduler<Object> timers, StashBuffer<Object> stash) {
    var life =
        new Life("C", Adapter.toClassic(context.getSelf()), Adapter.toClassic(context).parent());
    var unstashing = new boolean[1];
    return Behaviors.receive(
        (unused, m) -> {
          if (life.stashes(unwrap(m))) {
            stash.stash(m);
            return Behaviors.same();
          }
          life.step(unwrap(m), (n, d) -> timers.startSingleTimer(n.id, n, d));
          if (!unstashing[0] && stash.nonEmpty()) {
            unstashing[0] = true;
            stash.unstashAll(Behaviors.same());
            unstashing[0] = false;
          }
          return Behaviors.same();
        },
        (unused, signal) -> {
          if (signal instanceof PostStop) {
            life.stopped();
          }
          return Behaviors.same();
        });
  }

  static Props props(String kind) {
    Behavior<Object> typed =
        Behaviors.setup(
            c -> Behaviors.withTimers(t -> Behaviors.withStash(1000, s -> typed(c, t, s))));
    return switch (kind) {
      case "B" -> Props.create(Stashing.class);
      case "C" -> Adapter.props(() -> typed);
      default -> Props.create(Plain.class, kind);
    };
  }

  public static void main(String[] args) throws Exception {
    long run = Long.parseLong(args[0]);
    ids.set(run * 100_000_000);
    port = args[2];
    hosts = args[4].split(",");
    out = new FileOutputStream(args[5], true);
    clocks =
        FileChannel.open(Path.of(System.getenv("OWN_CLOCKS")))
            .map(FileChannel.MapMode.READ_ONLY, 0, 32)
            .order(ByteOrder.nativeOrder());
    system =
        ActorSystem.create(
            "mill",
            ConfigFactory.parseString(
                    """
pekko.loglevel = WARNING
pekko.log-dead-letters = off
pekko.actor { provider = cluster, allow-java-serialization = on, warn-about-java-serializer-usage = off }
pekko.actor.default-dispatcher.fork-join-executor { parallelism-min = 2, parallelism-max = 3 }
pekko.remote.artery.canonical { hostname = "%s", port = %s }
pekko.coordinated-shutdown { exit-jvm = on, run-by-jvm-shutdown-hook = %s }
slow { executor = thread-pool-executor, thread-pool-executor.fixed-pool-size = 48 }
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
                        .formatted(args[1], port, Boolean.getBoolean("graceful")))
                .withFallback(ConfigFactory.load()));
    for (String kind : KINDS) {
      regions.put(
          kind,
          ClusterSharding.get(system)
              .start(
                  kind,
                  props(kind).withDispatcher("slow"),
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
    system.actorOf(Props.create(Plain.class, "Hub"), "hub");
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
    var open = new ArrayDeque<long[]>();
    long root = ids.incrementAndGet();
    File quiet = new File(new File(args[5]).getParent(), "quiet");
    for (long k = run * 100_000; ; k++) {
      if (!quiet.exists()) {
        M begin = fill(new Begin(), k, 10 + dice.nextInt(12), dice.nextLong());
        begin.home = args[1];
        system.actorOf(Props.create(Kid.class), "" + k);
        log("send", "root/" + root, root, begin, 0);
        regions.get("A").tell(begin, ActorRef.noSender());
        open.add(new long[] {k, System.nanoTime() + 20_000_000_000L});
      }
      while (!open.isEmpty() && open.peek()[1] < System.nanoTime()) {
        M end = fill(new End(), open.poll()[0], 0, 0);
        log("send", "root/" + root, root, end, 0);
        regions.get("A").tell(end, ActorRef.noSender());
      }
      Thread.sleep(1 + dice.nextInt(2000 / Integer.parseInt(args[6])));
    }
  }
}
