import com.sun.net.httpserver.HttpServer;
import com.typesafe.config.ConfigFactory;
import java.io.*;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.*;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.pekko.actor.*;
import org.apache.pekko.dispatch.Futures;
import org.apache.pekko.pattern.Patterns;
import org.apache.pekko.persistence.*;
import org.apache.pekko.persistence.journal.japi.AsyncWriteJournal;
import org.apache.pekko.persistence.query.EventEnvelope;
import org.apache.pekko.persistence.query.Offset;
import org.apache.pekko.stream.javadsl.Source;
import scala.concurrent.Future;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Random flows through remoting, asks, timers, tasks and a shared journal. WAYS may add stashes,
 * calls and queries. Each key has actors of its own. Messages, calls and journal entries carry
 * their whole past, so the log needs no inference.
 *
 * <p>Arguments: RUN INDEX HOSTS PORT FOLDER RATE SEED WAYS.
 */
public class Yard {
  public static class M implements Serializable {
    long k, id, seed;
    int left;
    boolean asked;
    TreeSet<Long> past, causes;
  }

  public static class P extends M {}

  public static class Q extends M {}

  public static class R extends M {}

  public static class Tick extends M {}

  static final AtomicLong ids = new AtomicLong();
  static FileOutputStream out;
  static String[] hosts;
  static String port;
  static Path folder;
  static long seed;
  static List<String> ways;
  static HttpClient client;

  static TreeSet<Long> events(String text) {
    return Arrays.stream(text.split(","))
        .map(Long::valueOf)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  static String text(Set<Long> events) {
    return events.stream().map(String::valueOf).collect(Collectors.joining(",", "0,", ""));
  }

  /** A send is numbered twice its message's id, and the receive one more. */
  static void log(long event, M m, String actor, Set<Long> past, Set<Long> causes) {
    Instant now = Instant.now();
    String line =
        String.join(
            " ",
            "" + (now.getEpochSecond() * 1_000_000 + now.getNano() / 1000),
            "" + event,
            m.getClass().getSimpleName(),
            "" + m.k,
            actor,
            text(past),
            text(causes));
    try {
      out.write((line + "\n").getBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static int home(long k) {
    return new SplittableRandom(k + seed).nextInt(hosts.length);
  }

  /** An actor's or a task's own order. */
  static class Line {
    final String name;
    final TreeSet<Long> past = new TreeSet<>();

    Line(String name) {
      this.name = name;
    }

    M sent(M m, long k, int left, long seed, Set<Long> causes) {
      m.k = k;
      m.left = left;
      m.seed = seed;
      m.id = ids.incrementAndGet();
      log(2 * m.id, m, name, past, causes);
      past.add(2 * m.id);
      m.past = new TreeSet<>(past);
      m.causes = new TreeSet<>(causes);
      m.causes.add(2 * m.id);
      return m;
    }

    Set<Long> received(M m) {
      past.addAll(m.past);
      log(2 * m.id + 1, m, name, past, m.causes);
      past.add(2 * m.id + 1);
      var causes = new TreeSet<>(m.causes);
      causes.add(2 * m.id + 1);
      return causes;
    }
  }

  static M any(SplittableRandom dice) {
    return switch (dice.nextInt(3)) {
      case 0 -> new P();
      case 1 -> new Q();
      default -> new R();
    };
  }

  static ActorSelection at(ActorSystem system, int node, String name) {
    return system.actorSelection("pekko://yard@" + hosts[node] + ":" + port + "/user/" + name);
  }

  public static class Walker extends AbstractActor {
    final Line line = new Line(self().path().name());

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(M.class, m -> step(this, line, m))
          .matchAny(other -> {})
          .build();
    }
  }

  public static class StashingWalker extends AbstractActorWithStash {
    final Line line = new Line(self().path().name());
    boolean open;

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .matchEquals(
              "open",
              word -> {
                open = true;
                unstashAll();
              })
          .match(M.class, m -> !open, m -> stash())
          .match(M.class, m -> step(this, line, m))
          .matchAny(other -> {})
          .build();
    }
  }

  static void step(AbstractActor actor, Line line, M m) {
    Set<Long> causes = line.received(m);
    var dice = new SplittableRandom(m.seed);
    ActorSystem system = actor.getContext().getSystem();
    ActorRef self = actor.getSelf();
    if (m.asked) {
      actor.getSender().tell(line.sent(any(dice), m.k, m.left, dice.nextLong(), causes), self);
      return;
    }
    for (int left = m.left; left > 0; ) {
      int share = dice.nextInt(4) == 0 ? 1 + dice.nextInt(left) : left;
      left -= share;
      long next = dice.nextLong();
      M kind = any(dice);
      ActorSelection to = at(system, dice.nextInt(hosts.length), "w" + m.k);
      switch (dice.nextInt(ways.contains("calls") ? 9 : 8)) {
        case 0 ->
            system
                .scheduler()
                .scheduleOnce(
                    Duration.ofMillis(20 + dice.nextInt(1500)),
                    self,
                    line.sent(new Tick(), m.k, share - 1, next, causes),
                    system.dispatcher(),
                    self);
        case 1 -> {
          kind.asked = true;
          M question = line.sent(kind, m.k, share - 1, next, causes);
          Patterns.pipe(Patterns.ask(to, question, Duration.ofSeconds(9)), system.dispatcher())
              .to(self);
        }
        case 2 -> {
          Line task = new Line(line.name);
          task.past.addAll(line.past);
          system
              .dispatcher()
              .execute(() -> to.tell(task.sent(kind, m.k, share - 1, next, causes), null));
        }
        case 3, 4 ->
            at(system, home(m.k), "b" + m.k)
                .tell(line.sent(kind, m.k, share - 1, next, causes), self);
        case 8 -> call(actor, line, causes, m.k, share - 1, next);
        default -> to.tell(line.sent(kind, m.k, share - 1, next, causes), self);
      }
    }
  }

  /** The flow goes on at the server, and the response starts a short one here. */
  static void call(AbstractActor actor, Line line, Set<Long> causes, long k, int left, long seed) {
    var dice = new SplittableRandom(seed);
    String url = "http://" + hosts[dice.nextInt(hosts.length)] + ":" + httpPort();
    String flow = k + " " + left + " " + dice.nextLong();
    var request =
        HttpRequest.newBuilder(URI.create(url))
            .header("flow", text(line.past) + " " + text(causes) + " " + flow)
            .timeout(Duration.ofSeconds(5))
            .build();
    ActorRef self = actor.getSelf();
    client
        .sendAsync(request, HttpResponse.BodyHandlers.discarding())
        .thenAcceptAsync(
            response -> {
              String[] words = response.headers().firstValue("flow").orElseThrow().split(" ");
              Line callback = new Line(line.name);
              callback.past.addAll(events(words[0]));
              self.tell(callback.sent(any(dice), k, 1, dice.nextLong(), events(words[1])), null);
            },
            actor.getContext().getDispatcher());
  }

  static int httpPort() {
    return Integer.parseInt(port) + 1;
  }

  static void serve(ActorSystem system, int me) throws IOException {
    client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    var server = HttpServer.create(new InetSocketAddress(hosts[me], httpPort()), 0);
    server.setExecutor(Executors.newFixedThreadPool(2));
    server.createContext(
        "/",
        exchange -> {
          String[] words = exchange.getRequestHeaders().getFirst("flow").split(" ");
          Line line = new Line("server");
          line.past.addAll(events(words[0]));
          long k = Long.parseLong(words[2]);
          int left = Integer.parseInt(words[3]);
          var dice = new SplittableRandom(Long.parseLong(words[4]));
          at(system, me, "w" + k)
              .tell(line.sent(any(dice), k, left, dice.nextLong(), events(words[1])), null);
          exchange.getResponseHeaders().add("flow", text(line.past) + " " + words[1]);
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    server.start();
  }

  /** Reads a key's journal as a plugin's query does, and sends a message for each event. */
  static void query(ActorSystem system, long k, SplittableRandom dice) {
    Line line = new Line("query");
    Source.from(Journal.stored("b" + k))
        .map(
            it ->
                new EventEnvelope(
                    Offset.sequence(it.sequenceNr()),
                    it.persistenceId(),
                    it.sequenceNr(),
                    it.payload(),
                    it.timestamp()))
        .runForeach(
            envelope -> {
              String[] sets = ((String) envelope.event()).split(";");
              line.past.addAll(events(sets[0]));
              at(system, dice.nextInt(hosts.length), "w" + k)
                  .tell(line.sent(any(dice), k, 1, dice.nextLong(), events(sets[1])), null);
            },
            system);
  }

  /** It writes last in each step. Its successor, in another JVM, only recovers. */
  public static class Book extends AbstractPersistentActor {
    final Line line = new Line(self().path().name());
    final boolean writes;

    public Book(boolean writes) {
      this.writes = writes;
    }

    @Override
    public String persistenceId() {
      return self().path().name();
    }

    @Override
    public Receive createReceiveRecover() {
      return receiveBuilder()
          .match(String.class, event -> line.past.addAll(events(event.split(";")[0])))
          .build();
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .matchEquals("stop", word -> getContext().stop(self()))
          .match(
              M.class,
              m -> {
                Set<Long> causes = line.received(m);
                var dice = new SplittableRandom(m.seed);
                at(getContext().getSystem(), dice.nextInt(hosts.length), "w" + m.k)
                    .tell(line.sent(any(dice), m.k, m.left, dice.nextLong(), causes), self());
                if (writes) {
                  persist(text(line.past) + ";" + text(causes), done -> {});
                }
              })
          .build();
    }
  }

  public static class Journal extends AsyncWriteJournal {
    static List<String> rows(String id) {
      try {
        String all = Files.readString(folder.resolve("journal/" + id));
        return all.substring(0, all.lastIndexOf('\n') + 1).lines().toList();
      } catch (IOException none) {
        return List.of();
      }
    }

    static List<PersistentRepr> stored(String id) {
      List<PersistentRepr> all = new ArrayList<>();
      for (String text : rows(id)) {
        String[] row = text.split(" ");
        all.add(
            PersistentRepr.apply(row[2], all.size() + 1, id, "", false, null, row[0])
                .withTimestamp(Long.parseLong(row[1])));
      }
      return all;
    }

    @Override
    public Future<Iterable<Optional<Exception>>> doAsyncWriteMessages(Iterable<AtomicWrite> all) {
      List<Optional<Exception>> results = new ArrayList<>();
      try {
        for (AtomicWrite write : all) {
          for (PersistentRepr it : CollectionConverters.asJava(write.payload())) {
            Files.writeString(
                folder.resolve("journal/" + it.persistenceId()),
                it.writerUuid() + " " + System.currentTimeMillis() + " " + it.payload() + "\n",
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
          }
          results.add(Optional.empty());
        }
      } catch (IOException e) {
        return Futures.failed(e);
      }
      return Futures.successful(results);
    }

    @Override
    public Future<Void> doAsyncReplayMessages(
        String id, long from, long to, long max, Consumer<PersistentRepr> each) {
      stored(id).stream().limit(to).skip(from - 1).forEach(each);
      return Futures.successful(null);
    }

    @Override
    public Future<Long> doAsyncReadHighestSequenceNr(String id, long from) {
      return Futures.successful((long) rows(id).size());
    }

    @Override
    public Future<Void> doAsyncDeleteMessagesTo(String id, long to) {
      return Futures.successful(null);
    }
  }

  record Due(long at, Runnable work) {}

  public static void main(String[] args) throws Exception {
    long run = Long.parseLong(args[0]);
    int me = Integer.parseInt(args[1]);
    ids.set(run * 10_000_000);
    hosts = args[2].split(",");
    port = args[3];
    folder = Path.of(args[4]);
    long pace = 1000 / Long.parseLong(args[5]);
    seed = Long.parseLong(args[6]);
    ways = List.of(args[7].split(" "));
    out = new FileOutputStream(folder.resolve("truth-" + me + "-" + run).toFile(), true);
    var system =
        ActorSystem.create(
            "yard",
            ConfigFactory.parseString(
                    """
pekko { loglevel = ERROR, log-dead-letters = off }
pekko.actor { provider = remote, allow-java-serialization = on, warn-about-java-serializer-usage = off }
pekko.actor.default-dispatcher.fork-join-executor { parallelism-min = 2, parallelism-max = 3 }
pekko.remote.artery.canonical { hostname = "%s", port = %s }
pekko.persistence.journal.plugin = files
files { class = "Yard$Journal", plugin-dispatcher = pekko.actor.default-dispatcher }
"""
                        .formatted(hosts[me], port))
                .withFallback(ConfigFactory.load()));
    if (ways.contains("calls")) {
      serve(system, me);
    }
    System.out.println("up " + run);
    // This thread sends nothing, so each of the pool's tasks is a root with no past.
    ExecutorService pool = Executors.newSingleThreadExecutor();
    var agenda = new PriorityQueue<Due>(Comparator.comparingLong(Due::at));
    long origin = Long.parseLong(Files.readString(folder.resolve("origin")));
    for (long next = 0; ; Thread.sleep(5)) {
      long now = System.currentTimeMillis() - origin;
      for (next = Math.max(next, (now - 300) / pace); next * pace < now; next++) {
        if (Files.exists(folder.resolve("quiet"))) {
          continue;
        }
        long k = next;
        var dice = new SplittableRandom(k * 7 + me + seed);
        ActorRef[] own = new ActorRef[2];
        boolean stashes = dice.nextInt(4) == 0 && ways.contains("stashes");
        boolean first = home(k) == me;
        Props walker = Props.create(stashes ? StashingWalker.class : Walker.class);
        long walk = dice.nextLong();
        agenda.add(new Due(now, () -> own[0] = system.actorOf(walker, "w" + k)));
        agenda.add(new Due(now + 1200, () -> own[0].tell("open", null)));
        agenda.add(new Due(now + 14_000, () -> system.stop(own[0])));
        if (first || home(k) == (me + 1) % hosts.length) {
          long from = now + (first ? 0 : 3500);
          Props book = Props.create(Book.class, first);
          agenda.add(new Due(from, () -> own[1] = system.actorOf(book, "b" + k)));
          agenda.add(new Due(from + 2800, () -> own[1].tell("stop", null)));
          agenda.add(
              new Due(
                  from + 500,
                  () -> {
                    M tick = new Line("root").sent(new Tick(), k, first ? 9 : 3, walk, Set.of());
                    own[first ? 0 : 1].tell(tick, null);
                  }));
        } else if (ways.contains("queries")) {
          agenda.add(new Due(now + 500 + dice.nextInt(3000), () -> query(system, k, dice)));
        }
      }
      while (!agenda.isEmpty() && agenda.peek().at <= now) {
        pool.execute(agenda.poll().work);
      }
    }
  }
}
