import com.sun.net.httpserver.HttpServer;
import com.typesafe.config.ConfigFactory;
import java.io.*;
import java.net.*;
import java.net.http.*;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.*;
import org.apache.pekko.actor.*;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.PostStop;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.cluster.*;
import org.apache.pekko.cluster.sharding.*;
import org.apache.pekko.cluster.sharding.typed.javadsl.ClusterSharding.Passivate;
import org.apache.pekko.cluster.sharding.typed.javadsl.Entity;
import org.apache.pekko.cluster.sharding.typed.javadsl.EntityContext;
import org.apache.pekko.cluster.sharding.typed.javadsl.EntityTypeKey;
import org.apache.pekko.dispatch.Futures;
import org.apache.pekko.pattern.Patterns;
import org.apache.pekko.persistence.*;
import org.apache.pekko.persistence.journal.japi.AsyncWriteJournal;
import org.apache.pekko.persistence.query.EventEnvelope;
import org.apache.pekko.persistence.query.Offset;
import org.apache.pekko.persistence.typed.PersistenceId;
import org.apache.pekko.persistence.typed.javadsl.*;
import org.apache.pekko.stream.javadsl.Source;
import scala.concurrent.Future;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Random flows among four entities for each key, with a log of every event. A is typed, asks and
 * fails. B stashes. P and Q are persistent, typed and classic. Flows also pass HTTP calls and a
 * journal's query. Arguments: RUN PLACE ADDRESSES LOG FLOWS FIRST WAYS.
 */
public class Braid {
  public static class M implements Serializable {
    long k, id, seed;
    int left;
    ActorRef replyTo;
  }
  public static class Begin extends M {}
  public static class X extends M {}
  public static class Y extends M {}
  public static class Wait extends M {}
  public record E(long k, long id) implements Serializable {}

  static final AtomicLong ids = new AtomicLong();
  static final Map<String, ActorRef> regions = new ConcurrentHashMap<>();
  static FileOutputStream out;
  static Path folder;
  static String[] addresses;
  static List<String> ways;
  static ActorSystem system;
  static HttpClient client;

  /** An incarnation or a strand. */
  static class Life {
    final String kind;
    final long k, life = ids.incrementAndGet();
    BiConsumer<M, Duration> timer;

    Life(String kind, Object k) {
      this.kind = kind;
      this.k = Long.parseLong("" + k);
    }

    String log(String what, String type, long id, String from) {
      Instant now = Instant.now();
      long micros = now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
      try {
        out.write((micros + " " + what + " " + kind + " " + type + " " + k + " " + id + " " + life + " " + from + "\n").getBytes());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return what + ":" + id;
    }

    Life mark(String what) {
      log(what, "-", life, "-");
      return this;
    }

    String note(String what, String from) {
      return log(what, "-", ids.incrementAndGet(), from);
    }

    String got(M m) {
      return log("receive", m.getClass().getSimpleName(), m.id, "send:" + m.id);
    }

    M made(M m, int left, long seed, String from) {
      m.k = k;
      m.left = left;
      m.seed = seed;
      m.id = ids.incrementAndGet();
      log("send", m.getClass().getSimpleName(), m.id, from);
      return m;
    }

    void go(M m, String from, ActorRef self, Consumer<M> ask) {
      var dice = new SplittableRandom(m.seed);
      if (m.replyTo != null) {
        m.replyTo.tell(made(any(dice), m.left, dice.nextLong(), from), null);
        return;
      }
      for (int left = m.left; left > 0; ) {
        int share = dice.nextInt(3) == 0 ? 1 + dice.nextInt(left) : left, way = dice.nextInt(12);
        left -= share;
        long seed = dice.nextLong();
        if (way < 2) {
          M wait = made(new Wait(), share - 1, seed, from);
          int millis = 20 + dice.nextInt(dice.nextInt(4) == 0 ? 9000 : 1500);
          if (timer != null) {
            timer.accept(wait, Duration.ofMillis(millis));
            continue;
          }
          system.scheduler().scheduleOnce(Duration.ofMillis(millis), () -> send(kind, wait), system.dispatcher());
        } else if (way == 2 && ways.contains("calls")) {
          call(note("call", from), share - 1, seed);
        } else if (way < 6 && ask != null && ways.contains("asks")) {
          ask.accept(made(any(dice), share - 1, seed, from));
        } else {
          send(kindOf(dice), made(any(dice), share - 1, seed, from));
        }
      }
    }

    void call(String from, int left, long seed) {
      String[] to = addresses[(int) Math.floorMod(seed, 3L)].split(":");
      var request = HttpRequest.newBuilder(URI.create("http://" + to[0] + ":" + (Integer.parseInt(to[1]) + 3)))
          .header("flow", from + " " + k + " " + left + " " + seed).timeout(Duration.ofSeconds(5)).build();
      client.sendAsync(request, HttpResponse.BodyHandlers.discarding()).thenAcceptAsync(response ->
          send(kind, new Life("strand", k).made(new Wait(), 1, seed + 1, response.headers().firstValue("flow").orElseThrow())),
          system.dispatcher());
    }
  }

  static boolean chance(M m, int salt, int oneIn) {
    return new SplittableRandom(m.seed + salt * 7919L).nextInt(oneIn) == 0;
  }

  static M any(SplittableRandom dice) {
    return dice.nextBoolean() ? new X() : new Y();
  }

  static String kindOf(SplittableRandom dice) {
    return "" + "ABPQ".charAt(dice.nextInt(4));
  }

  static org.apache.pekko.cluster.sharding.typed.javadsl.ClusterSharding typed() {
    return org.apache.pekko.cluster.sharding.typed.javadsl.ClusterSharding.get(Adapter.toTyped(system));
  }

  static void send(String kind, M m) {
    if (regions.containsKey(kind)) {
      regions.get(kind).tell(m, null);
    } else {
      typed().entityRefFor(EntityTypeKey.create(M.class, kind), "" + m.k).tell(m);
    }
  }

  static Behavior<M> plain(EntityContext<M> entity) {
    return Behaviors.setup(context -> Behaviors.withStash(100, stash -> Behaviors.withTimers(timers -> {
      Life life = new Life("A", entity.getEntityId()).mark("start");
      Set<Long> stashed = new HashSet<>();
      int[] depth = {0};
      if (ways.contains("more")) {
        life.timer = (wait, delay) -> timers.startSingleTimer(wait.id, wait, delay);
      }
      return Behaviors.supervise(Behaviors.<M>receive((unused, m) -> {
        if (ways.contains("more") && chance(m, 3, 6) && stashed.add(m.id)) {
          life.log("stash", "-", m.id, "-");
          stash.stash(m);
          return Behaviors.same();
        }
        String got = life.got(m);
        life.go(m, got, null, question -> {
          if (ways.contains("adapters") && chance(question, 7, 2)) {
            context.ask(M.class, typed().entityRefFor(EntityTypeKey.create(M.class, "P"), "" + m.k), Duration.ofSeconds(2), to -> {
              question.replyTo = Adapter.toClassic(to);
              return question;
            }, (reply, failure) -> {
              return reply != null ? reply : life.made(new Wait(), 0, 0, got);
            });
            return;
          }
          question.replyTo = Adapter.toClassic(context.getSelf());
          send("" + "BPQ".charAt((int) Math.floorMod(question.seed, 3L)), question);
        });
        if (chance(m, 1, 6)) {
          entity.getShard().tell(new Passivate<>(context.getSelf()));
        } else if (chance(m, 2, 8)) {
          life.note("fail", got);
          throw new IllegalStateException("planted");
        }
        if (depth[0] == 0 && stash.nonEmpty()) {
          try {
            depth[0]++;
            return stash.unstashAll(Behaviors.same());
          } finally {
            depth[0]--;
          }
        }
        return Behaviors.same();
      }, (unused, signal) -> {
        if (signal instanceof PostStop) {
          life.mark("stop");
        }
        return Behaviors.same();
      })).onFailure(org.apache.pekko.actor.typed.SupervisorStrategy.restart().withLoggingEnabled(false));
    })));
  }

  public static class Stashing extends AbstractActorWithStash {
    final Life life = new Life("B", self().path().name()).mark("start");
    final Set<Long> stashed = new HashSet<>();

    public void postStop() {
      life.mark("stop");
    }

    public Receive createReceive() {
      return receiveBuilder().match(M.class, m -> {
        if (chance(m, 3, 5) && stashed.add(m.id)) {
          life.log("stash", "-", m.id, "-");
          stash();
          return;
        }
        life.go(m, life.got(m), self(), null);
        unstashAll();
        if (chance(m, 1, 8)) {
          getContext().getParent().tell(new ShardRegion.Passivate(PoisonPill.getInstance()), self());
        }
      }).build();
    }
  }

  public static class Sourced extends EventSourcedBehavior<M, E, Long> {
    final Life life;
    final Runnable passivate;
    final Set<Long> stashed = new HashSet<>();

    Sourced(String id, Runnable passivate) {
      super(PersistenceId.ofUniqueId("P" + id), org.apache.pekko.actor.typed.SupervisorStrategy.restartWithBackoff(Duration.ofMillis(200), Duration.ofSeconds(1), 0));
      life = new Life("P", id).mark("start");
      this.passivate = passivate;
    }

    public boolean shouldSnapshot(Long state, E event, long number) {
      return ways.contains("snapshots") && number % 2 == 0;
    }

    public Long emptyState() {
      return 0L;
    }

    public EventHandler<Long, E> eventHandler() {
      return (state, event) -> event.id;
    }

    public org.apache.pekko.persistence.typed.javadsl.SignalHandler<Long> signalHandler() {
      return newSignalHandlerBuilder()
          .onSignal(PostStop.instance(), state -> life.mark("stop"))
          .onSignal(org.apache.pekko.persistence.typed.RecoveryCompleted.instance(), state -> life.note("recover", "write:" + state))
          .build();
    }

    public CommandHandler<M, E, Long> commandHandler() {
      Set<Long> stashed = this.stashed;
      return (state, m) -> {
        if (ways.contains("stashes") && chance(m, 3, 7) && stashed.add(m.id)) {
          life.log("stash", "-", m.id, "-");
          return Effect().stash();
        }
        String got = life.got(m);
        if (chance(m, 1, 6)) {
          passivate.run();
        }
        if (chance(m, 4, 3)) {
          life.go(m, got, null, null);
          return Effect().none().thenUnstashAll();
        }
        E event = new E(m.k, ids.incrementAndGet());
        String write = life.log("write", "E", event.id, got);
        return Effect().persist(event).thenRun(() -> life.go(m, life.log("persist", "E", event.id, write), null, null)).thenUnstashAll();
      };
    }
  }

  public static class Classic extends AbstractPersistentActor {
    final Life life = new Life("Q", self().path().name()).mark("start");

    public String persistenceId() {
      return "Q" + life.k;
    }

    public void postStop() {
      life.mark("stop");
    }

    public Receive createReceiveRecover() {
      return receiveBuilder().match(E.class, event -> life.note("recover", "write:" + event.id))
          .match(SnapshotOffer.class, offer -> life.note("recover", (String) offer.snapshot())).build();
    }

    public Receive createReceive() {
      Set<Long> stashed = new HashSet<>();
      return receiveBuilder().match(M.class, m -> {
        if (ways.contains("more") && chance(m, 3, 7) && stashed.add(m.id)) {
          life.log("stash", "-", m.id, "-");
          stash();
          return;
        }
        String got = life.got(m);
        unstashAll();
        if (ways.contains("more") && chance(m, 8, 6)) {
          deferAsync("later", done -> life.go(m, got, self(), null));
          return;
        }
        if (chance(m, 1, 6)) {
          getContext().getParent().tell(new ShardRegion.Passivate(new Stop()), self());
        }
        if (chance(m, 4, 3)) {
          life.go(m, got, self(), null);
          return;
        }
        E event = new E(m.k, ids.incrementAndGet());
        String write = life.log("write", "E", event.id, got);
        org.apache.pekko.japi.Procedure<E> then = done -> life.go(m, life.log("persist", "E", event.id, write), self(), null);
        if (chance(m, 5, 2) && ways.contains("async")) {
          persistAsync(event, then);
        } else {
          persist(event, then);
        }
        if (ways.contains("snapshots") && chance(m, 6, 4)) {
          saveSnapshot(life.note("snapshot", got));
        }
      }).match(Stop.class, stop -> {
        life.log("receive", "Stop", ids.incrementAndGet(), "-");
        defer("stop", done -> getContext().stop(self()));
      }).matchAny(other -> {}).build();
    }
  }

  public record Stop() implements Serializable {}

  public static class Journal extends AsyncWriteJournal {
    static List<PersistentRepr> stored(String id) {
      List<PersistentRepr> all = new ArrayList<>();
      try {
        for (String text : Files.readAllLines(folder.resolve("journal/" + id))) {
          String[] row = text.split(" ");
          all.add(PersistentRepr.apply(new E(Long.parseLong(id.substring(1)), Long.parseLong(row[2])), all.size() + 1, id, "", false, null, row[0])
              .withTimestamp(Long.parseLong(row[1])));
        }
      } catch (IOException none) {
      }
      return all;
    }

    public Future<Iterable<Optional<Exception>>> doAsyncWriteMessages(Iterable<AtomicWrite> all) {
      List<Optional<Exception>> results = new ArrayList<>();
      try {
        for (AtomicWrite write : all) {
          for (PersistentRepr it : CollectionConverters.asJava(write.payload())) {
            long fate = ways.contains("failures") && it.persistenceId().startsWith("P") ? ((E) it.payload()).id % 13 : -1;
            if (fate == 0) {
              throw new IOException("not stored");
            }
            if (stored(it.persistenceId()).size() + 1 != it.sequenceNr()) {
              throw new IOException("duplicate key");
            }
            Files.writeString(folder.resolve("journal/" + it.persistenceId()),
                it.writerUuid() + " " + System.currentTimeMillis() + " " + ((E) it.payload()).id + "\n",
                StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            if (fate == 1) {
              throw new IOException("stored, but the answer is lost");
            }
          }
          results.add(Optional.empty());
        }
      } catch (IOException e) {
        return Futures.failed(e);
      }
      scala.concurrent.Promise<Iterable<Optional<Exception>>> done = Futures.promise();
      var dice = ThreadLocalRandom.current();
      system.scheduler().scheduleOnce(Duration.ofMillis(dice.nextInt(dice.nextInt(10) == 0 ? 2500 : 20)), () -> { done.success(results); }, system.dispatcher());
      return done.future();
    }

    public Future<Void> doAsyncReplayMessages(String id, long from, long to, long max, Consumer<PersistentRepr> each) {
      stored(id).stream().limit(to).skip(from - 1).forEach(each);
      return Futures.successful(null);
    }

    public Future<Long> doAsyncReadHighestSequenceNr(String id, long from) {
      return Futures.successful((long) stored(id).size());
    }

    public Future<Void> doAsyncDeleteMessagesTo(String id, long to) {
      return Futures.successful(null);
    }
  }

  static void query(long k) {
    Life life = new Life("query", k);
    Source.from(Journal.stored("P" + k))
        .map(it -> new EventEnvelope(Offset.sequence(it.sequenceNr()), it.persistenceId(), it.sequenceNr(), it.payload(), it.timestamp()))
        .runForeach(envelope -> {
          long id = ((E) envelope.event()).id;
          var dice = new SplittableRandom(id);
          send(kindOf(dice), life.made(any(dice), 1, dice.nextLong(), life.note("read", "write:" + id)));
        }, system);
  }

  public static void main(String[] args) throws Exception {
    long run = Long.parseLong(args[0]);
    ids.set(run * 100_000_000);
    int place = Integer.parseInt(args[1]);
    addresses = args[2].split(",");
    out = new FileOutputStream(args[3], true);
    folder = Path.of(args[3]).getParent();
    ways = List.of(args[6].split(","));
    String[] own = addresses[place].split(":");
    system = ActorSystem.create("loom", ConfigFactory.parseString("""
pekko { loglevel = ERROR, log-dead-letters = off, coordinated-shutdown.exit-jvm = on }
pekko.actor { provider = cluster, allow-java-serialization = on, warn-about-java-serializer-usage = off }
pekko.actor.default-dispatcher.fork-join-executor { parallelism-min = 2, parallelism-max = 3 }
pekko.remote.artery.canonical { hostname = "%s", port = %s }
pekko.persistence.journal.plugin = files
pekko.persistence.snapshot-store { plugin = pekko.persistence.snapshot-store.local, local.dir = "%s" }
pekko.cluster.sharding { remember-entities = %s, distributed-data.durable.keys = [], entity-restart-backoff = 1s }
files { class = "Braid$Journal", plugin-dispatcher = pekko.actor.default-dispatcher, circuit-breaker.max-failures = 1000 }
pekko.cluster {
  downing-provider-class = "org.apache.pekko.cluster.sbr.SplitBrainResolverProvider"
  split-brain-resolver { stable-after = 3s, down-all-when-unstable = off }
  jmx.enabled = off, gossip-interval = 300ms, leader-actions-interval = 300ms, seed-node-timeout = 1s
  sharding { retry-interval = 500ms, rebalance-interval = 2s, passivation.strategy = none, number-of-shards = 12
    least-shard-allocation-strategy { rebalance-absolute-limit = 4, rebalance-relative-limit = 0.3 } }
}
""".formatted(own[0], own[1], folder.resolve("snapshots"), ways.contains("remember"))).withFallback(ConfigFactory.load()));
    for (String kind : List.of("B", "Q")) {
      regions.put(kind, ClusterSharding.get(system).start(kind, Props.create(kind.equals("B") ? Stashing.class : Classic.class),
          ClusterShardingSettings.create(system), new ShardRegion.MessageExtractor() {
            public String entityId(Object m) { return m instanceof M x ? "" + x.k : null; }
            public Object entityMessage(Object m) { return m; }
            public String shardId(Object m) {
              long k = m instanceof M x ? x.k : Long.parseLong(((ShardRegion.StartEntity) m).entityId());
              return "" + new SplittableRandom(k * 31 + kind.hashCode()).nextInt(12);
            }
          }));
    }
    typed().init(Entity.of(EntityTypeKey.create(M.class, "A"), Braid::plain));
    typed().init(Entity.of(EntityTypeKey.create(M.class, "P"), entity -> Behaviors.setup(context ->
        new Sourced(entity.getEntityId(), () -> entity.getShard().tell(new Passivate<>(context.getSelf()))))));
    if (ways.contains("calls")) {
      client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
      var server = HttpServer.create(new InetSocketAddress(own[0], Integer.parseInt(own[1]) + 3), 0);
      server.setExecutor(Executors.newFixedThreadPool(2));
      server.createContext("/", exchange -> {
        String[] words = exchange.getRequestHeaders().getFirst("flow").split(" ");
        Life life = new Life("http", words[1]);
        var dice = new SplittableRandom(Long.parseLong(words[3]));
        String from = life.note("serve", words[0]);
        send(kindOf(dice), life.made(any(dice), Integer.parseInt(words[2]), dice.nextLong(), from));
        exchange.getResponseHeaders().add("flow", life.note("respond", from));
        exchange.sendResponseHeaders(204, -1);
        exchange.close();
      });
      server.start();
    }
    var cluster = Cluster.get(system);
    List<Address> seeds = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      seeds.add(AddressFromURIString.parse("pekko://loom@" + addresses[(place + i + (args[5].equals("first") ? 0 : 1)) % 3]));
    }
    cluster.joinSeedNodes(seeds);
    while (!cluster.selfMember().status().equals(MemberStatus.up())) {
      Thread.sleep(50);
    }
    System.out.println("up " + run);
    var dice = new SplittableRandom(run * 7 + System.nanoTime());
    var open = new ArrayDeque<Long>();
    double flows = Double.parseDouble(args[4]);
    for (long k = run * 1_000_000; ; Thread.sleep(1 + dice.nextInt((int) (2000 / flows)))) {
      if (Files.exists(folder.resolve("go")) && !Files.exists(folder.resolve("quiet")) && !system.whenTerminated().isCompleted()) {
        send(kindOf(dice), new Life("root", ++k).made(new Begin(), 14 + dice.nextInt(14), dice.nextLong(), "-"));
        open.add(k);
        if (open.size() > 2 * flows && open.poll() % 2 == 0 && ways.contains("queries")) {
          query(k - open.size());
        }
      }
    }
  }
}
