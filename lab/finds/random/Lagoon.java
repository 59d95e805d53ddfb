import com.typesafe.config.ConfigFactory;
import java.io.Serializable;
import java.util.*;
import org.apache.pekko.actor.*;

/** Docks release trucks whose mailboxes swell and drain. Arguments: docks|trucks PORT OTHER_PORT SEED. */
public class Lagoon {
  public record Go(long id, int truck) {}
  public record Release(long id, String truck, int dock) implements Serializable {}
  public record Confirm(long id) {}
  public record Load(int millis) {}

  static void log(String line) {
    System.out.println(line + " " + System.currentTimeMillis());
  }

  static class Work {
    long step;
    final Map<Long, List<Long>> owed = new HashMap<>();

    void take(Object message, ActorRef self, ActorRef sink) throws Exception {
      step++;
      String name = self.path().name();
      if (message instanceof Release it) {
        log("STEP " + name + " " + it.dock() + " " + it.id());
        int late = new SplittableRandom(it.id()).nextInt(5);
        if (late < 4) owed.computeIfAbsent(step + late, none -> new ArrayList<>()).add(it.id());
      } else {
        log("STEP " + name + " -1 0");
      }
      for (long id : Objects.requireNonNullElse(owed.remove(step), List.<Long>of())) {
        sink.tell(new Confirm(id), self);
        log("CONFIRM " + name + " " + id);
      }
      if (message instanceof Load load) Thread.sleep(load.millis());
    }
  }

  public static class Truck extends AbstractActorWithStash {
    final Work work = new Work();
    final ActorRef sink;
    final Set<Long> stashed = new HashSet<>();
    final boolean stashes = self().path().name().compareTo("t2") >= 0;

    public Truck(ActorRef sink) { this.sink = sink; }

    public Receive createReceive() {
      return receiveBuilder().matchAny(m -> {
        if (stashes && m instanceof Release it && it.id() % 7 == 0 && stashed.add(it.id())) {
          stash();
        } else {
          work.take(m, self(), sink);
          if (work.step % 3 == 0) unstashAll();
        }
      }).build();
    }
  }

  public static class Barge extends AbstractActor {
    final Work work = new Work();
    final ActorRef sink;

    public Barge(ActorRef sink) { this.sink = sink; }

    public Receive createReceive() { return receiveBuilder().matchAny(m -> work.take(m, self(), sink)).build(); }
  }

  public static class Sink extends AbstractActor {
    public Receive createReceive() { return receiveBuilder().matchAny(m -> {}).build(); }
  }

  public static class Dock extends AbstractActor {
    final int number;
    final ActorRef[] trucks;

    public Dock(int number, ActorRef[] trucks) { this.number = number; this.trucks = trucks; }

    public Receive createReceive() {
      return receiveBuilder().match(Go.class, go -> {
        trucks[go.truck()].tell(new Release(go.id(), "t" + go.truck(), number), self());
        log("SENT t" + go.truck() + " " + number + " " + go.id());
      }).build();
    }
  }

  public static void main(String[] args) throws Exception {
    var system = ActorSystem.create("lagoon", ConfigFactory.parseString("""
        pekko.loglevel = ERROR
        pekko.actor { provider = remote, allow-java-serialization = on, warn-about-java-serializer-usage = off }
        pekko.remote.artery.canonical { hostname = "127.0.0.1", port = %s }
        slow { executor = thread-pool-executor, thread-pool-executor.fixed-pool-size = 8 }
        """.formatted(args[1])).withFallback(ConfigFactory.defaultReference()));
    var dice = new Random(Long.parseLong(args[3]));
    var trucks = new ActorRef[6];
    boolean hosts = args[0].equals("trucks");
    var sink = system.actorOf(Props.create(Sink.class));
    for (int n = 0; n < 6; n++) {
      trucks[n] = hosts
          ? system.actorOf(Props.create(n < 4 ? Truck.class : Barge.class, sink).withDispatcher("slow"), "t" + n)
          : system.actorSelection("pekko://lagoon@127.0.0.1:" + args[2] + "/user/t" + n).resolveOne(Duration(30)).toCompletableFuture().get();
    }
    int first = hosts ? 0 : 2;
    ActorRef[] docks = {system.actorOf(Props.create(Dock.class, first, trucks)), system.actorOf(Props.create(Dock.class, first + 1, trucks))};
    System.out.println("READY");
    System.in.read();
    long[] idleAt = new long[6];
    // One thread for each dock would be truer. This one's order adds no path, since it hears nothing.
    for (long id = hosts ? 1 : 1_000_001; System.in.available() < 2; id++) {
      Thread.sleep(1 + dice.nextInt(160));
      int truck = dice.nextInt(1 + dice.nextInt(6)) ^ (dice.nextBoolean() ? 0 : 1);
      truck = dice.nextBoolean() ? truck : 5 - truck;
      docks[dice.nextInt(2)].tell(new Go(id, truck), ActorRef.noSender());
      int loaded = dice.nextInt(6);
      if (hosts && idleAt[loaded] < System.currentTimeMillis() && dice.nextInt(12) == 0) {
        int millis = new int[] {400, 2000, 6000, 14000, 35000}[dice.nextInt(5)], each = new int[] {3, 30, 250, 2000}[dice.nextInt(4)];
        idleAt[loaded] = System.currentTimeMillis() + millis;
        for (int n = millis / each; n > 0; n--) trucks[loaded].tell(new Load(each), ActorRef.noSender());
      }
    }
    System.in.readAllBytes();
    System.exit(0);
  }

  static java.time.Duration Duration(int seconds) { return java.time.Duration.ofSeconds(seconds); }
}
