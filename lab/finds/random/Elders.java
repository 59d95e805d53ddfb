import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.pekko.actor.*;
import org.apache.pekko.pattern.Patterns;
import org.apache.pekko.stream.javadsl.Source;

/**
 * What lasts in a real service: periodic timers, kept futures, streams and threads. New ones are
 * made all through the faults, so that each fault is in the past of some. All of them go on to
 * begin flows. A health check comes in meanwhile.
 */
public class Elders {
  private static final Duration GROWTH = Duration.ofMillis(700);
  private static final Duration PERIOD = Duration.ofSeconds(8);

  record Grow() {}

  record Tick() {}

  /** It hears of no flow, so it orders none of their events. */
  public static class Office extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().matchAny(question -> sender().tell(7, self())).build();
    }
  }

  public static class Clerk extends AbstractActorWithTimers {
    final ScheduledExecutorService pool = Executors.newScheduledThreadPool(2);
    final List<CompletionStage<Object>> kept = new ArrayList<>();
    final SplittableRandom dice = new SplittableRandom(1);
    final List<String> offices;
    final BooleanSupplier grows;
    final Consumer<String> begin;
    int made;

    Clerk(List<String> offices, BooleanSupplier grows, Consumer<String> begin) {
      this.offices = offices;
      this.grows = grows;
      this.begin = begin;
      getTimers().startTimerWithFixedDelay("grow", new Grow(), GROWTH);
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Grow.class, m -> grow())
          .match(Tick.class, m -> tick())
          .matchAny(piped -> begin.accept("clerk"))
          .build();
    }

    void grow() {
      if (!grows.getAsBoolean()) {
        return;
      }
      var system = getContext().getSystem();
      var office = getContext().actorSelection(offices.get(dice.nextInt(offices.size())));
      kept.add(Patterns.ask(office, "tariff", Duration.ofSeconds(5)));
      String name = "elder-" + made++;
      Runnable task = () -> begin.accept(name);
      long millis = PERIOD.toMillis();
      switch (dice.nextInt(6)) {
        case 0 ->
            system.scheduler().scheduleWithFixedDelay(PERIOD, PERIOD, task, system.dispatcher());
        case 1 -> pool.scheduleAtFixedRate(task, millis, millis, TimeUnit.MILLISECONDS);
        case 2 -> Source.tick(PERIOD, PERIOD, 1).runForeach(tick -> task.run(), system);
        case 3 -> repeat(name, PERIOD, task);
        default -> getTimers().startTimerWithFixedDelay(name, new Tick(), PERIOD);
      }
    }

    void tick() {
      var old = kept.get(dice.nextInt(kept.size()));
      switch (old.toCompletableFuture().isDone() ? dice.nextInt(3) : 0) {
        case 0 -> begin.accept("clerk");
        case 1 -> old.whenComplete((tariff, failure) -> begin.accept("callback-" + made++));
        default -> Patterns.pipe(old, getContext().getDispatcher()).to(self());
      }
    }
  }

  /**
   * @param offices the paths of all JVMs' offices
   * @param begin begins a flow if one is due, for the named source
   */
  static void start(
      ActorSystem system, List<String> offices, BooleanSupplier grows, Consumer<String> begin)
      throws IOException {
    system.actorOf(Props.create(Office.class), "office");
    system.actorOf(Props.create(Clerk.class, () -> new Clerk(offices, grows, begin)), "clerk");
    var health = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    health.createContext(
        "/health",
        call -> {
          call.sendResponseHeaders(204, -1);
          call.close();
        });
    health.start();
    repeat("prober", Duration.ofSeconds(2), () -> probe(health.getAddress()));
  }

  /** The agent does not see a bare socket, so this comes from outside. */
  private static void probe(InetSocketAddress health) {
    try (var socket = new Socket(health.getAddress(), health.getPort())) {
      socket.getOutputStream().write("GET /health HTTP/1.0\r\n\r\n".getBytes());
      socket.getInputStream().read();
    } catch (IOException e) {
      System.out.println("the health check failed: " + e);
    }
  }

  private static void repeat(String name, Duration pause, Runnable task) {
    Runnable loop =
        () -> {
          try {
            while (true) {
              Thread.sleep(pause.toMillis());
              task.run();
            }
          } catch (InterruptedException e) {
            return;
          }
        };
    Thread thread = new Thread(loop, name);
    thread.setDaemon(true);
    thread.start();
  }
}
