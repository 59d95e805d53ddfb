package app;

import static app.Kit.*;

import com.google.common.util.concurrent.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.*;
import java.util.stream.*;
import org.apache.pekko.actor.*;

/** More ways to make an executor with one thread, and to give it two tasks. */
public class Main {
  record Order(String k, String way) {}
  record Paid(String k) {}
  record Ship(String k) {}

  static final Map<String, BiConsumer<Runnable, Runnable>> ways = new TreeMap<>();

  static class Teller extends AbstractActor {
    final ActorRef book = sink(getContext().getSystem());

    public Receive createReceive() {
      return receiveBuilder().match(Order.class, order -> {
        ActorRef asker = getSender();
        ways.get(order.way()).accept(
            () -> book.tell(new Paid(order.k()), ActorRef.noSender()),
            () -> {
              book.tell(new Ship(order.k()), ActorRef.noSender());
              asker.tell("done", ActorRef.noSender());
            });
        violatedIf(order.way().startsWith("race"), "paid-first", order.k());
      }).build();
    }
  }

  static void plain(String way, Executor executor) {
    ways.put(way, (pay, ship) -> { executor.execute(pay); executor.execute(ship); });
  }

  public static void main(String[] args) throws Exception {
    ActorSystem system = system("one { type = Dispatcher, executor = thread-pool-executor, thread-pool-executor.fixed-pool-size = 1 }");
    plain("striped", Stream.generate(Executors::newSingleThreadExecutor).limit(2).toList().get(0));
    plain("optional", Optional.<ExecutorService>empty().orElseGet(Executors::newSingleThreadExecutor));
    plain("reflected", (Executor) Executors.class.getMethod("newSingleThreadExecutor").invoke(null));
    plain("listening", MoreExecutors.listeningDecorator(Executors.newSingleThreadExecutor()));
    plain("subclass", new ThreadPoolExecutor(0, 1, 1, TimeUnit.MILLISECONDS, new LinkedBlockingQueue<>()) {});
    plain("dispatcher", system.dispatchers().lookup("one"));
    ThreadPoolExecutor shrunk = (ThreadPoolExecutor) Executors.newFixedThreadPool(4);
    shrunk.setCorePoolSize(1);
    shrunk.setMaximumPoolSize(1);
    plain("shrunk", shrunk);
    ThreadPoolExecutor grown = (ThreadPoolExecutor) Executors.newFixedThreadPool(1);
    grown.setMaximumPoolSize(4);
    grown.setCorePoolSize(4);
    plain("race-grown", grown);
    ExecutorService quiet = Executors.newSingleThreadExecutor(task -> {
      Thread thread = new Thread(task);
      thread.setUncaughtExceptionHandler((it, failure) -> {});
      return thread;
    });
    ways.put("throws", (pay, ship) -> { quiet.execute(() -> { pay.run(); throw new IllegalStateException(); }); quiet.execute(ship); });
    ExecutorService one = Executors.newSingleThreadExecutor();
    ways.put("async", (pay, ship) -> { CompletableFuture.runAsync(pay, one); CompletableFuture.runAsync(ship, one); });
    ways.put("callback", (pay, ship) -> { var done = CompletableFuture.completedFuture(1); done.thenRunAsync(pay, one); done.thenRunAsync(ship, one); });
    ways.put("submit", (pay, ship) -> { one.submit(pay); one.submit(() -> {}); one.submit(ship); });
    ways.put("long", (pay, ship) -> { one.execute(() -> { sleep(1200); pay.run(); }); one.execute(ship); });
    ways.put("many", (pay, ship) -> { one.execute(pay); for (int i = 0; i < 100; i++) one.execute(() -> {}); one.execute(ship); });
    ways.put("inline", (pay, ship) -> {
      CompletableFuture<Integer> gate = new CompletableFuture<>();
      gate.thenRun(pay);
      one.execute(() -> gate.complete(1));
      one.execute(ship);
    });
    ways.put("guava-submit", (pay, ship) -> { Futures.submit(pay, one); Futures.submit(ship, one); });
    ways.put("completion-service", (pay, ship) -> { var all = new ExecutorCompletionService<Integer>(one); all.submit(pay, 1); all.submit(ship, 2); });
    ways.put("scala", (pay, ship) -> {
      var context = scala.concurrent.ExecutionContext.fromExecutor(one);
      org.apache.pekko.dispatch.Futures.future(() -> { pay.run(); return 1; }, context);
      org.apache.pekko.dispatch.Futures.future(() -> { ship.run(); return 1; }, context);
    });
    ways.put("scheduler", (pay, ship) -> {
      one.execute(pay);
      system.scheduler().scheduleOnce(java.time.Duration.ofMillis(20), ship, scala.concurrent.ExecutionContext.fromExecutor(one));
    });
    ScheduledExecutorService timed = Executors.newSingleThreadScheduledExecutor();
    ways.put("periodic", (pay, ship) -> {
      ScheduledFuture<?> runs = timed.scheduleAtFixedRate(pay, 0, 10, TimeUnit.SECONDS);
      timed.schedule(() -> { runs.cancel(false); ship.run(); }, 50, TimeUnit.MILLISECONDS);
    });
    ExecutorService other = Executors.newSingleThreadExecutor();
    ways.put("race-two", (pay, ship) -> { one.execute(pay); other.execute(() -> { sleep(30); ship.run(); }); });
    ways.put("race-escapes", (pay, ship) -> { one.execute(() -> ForkJoinPool.commonPool().execute(pay)); one.execute(() -> { sleep(30); ship.run(); }); });
    for (int i = 0; i < 2; i++) {
      for (String way : ways.keySet()) {
        ask(system.actorOf(Props.create(Teller.class, Teller::new)), new Order(way + "-" + i, way));
      }
    }
    sleep(300);
    end(system);
  }
}
