package calls;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.japi.Pair;
import org.apache.pekko.stream.javadsl.Sink;
import org.apache.pekko.stream.javadsl.Source;

/** Streams that release what they find in a table. A queue that no agent sees stands for it. */
final class Sources {
  private final ActorSystem system;
  private final Actors actors;
  private final BlockingQueue<Runnable> forDriver = new LinkedBlockingQueue<>();

  /** Call it from a thread that has sent nothing, so that the driver's thread has no past. */
  Sources(ActorSystem system) {
    new Thread(() -> Stream.generate(() -> take(forDriver)).forEach(Runnable::run)).start();
    this.system = system;
    actors = new Actors(system);
  }

  /** Runs one flow, whose key begins with the name of its source. */
  void run(String key) {
    var table = new LinkedBlockingQueue<String>();
    var done = of(key, table).take(1).runWith(Sink.foreach(actors::release), system);
    actors.after(50, key).thenRun(() -> pay(key, table::add));
    done.toCompletableFuture().join();
  }

  private void pay(String key, Consumer<String> then) {
    actors.pay(key, Actors.NOBODY, Actors.NOBODY).thenAccept(then);
  }

  private Source<String, ?> of(String key, BlockingQueue<String> table) {
    Duration tick = Duration.ofMillis(20);
    var rows = Stream.generate(() -> take(table)).limit(1).iterator();
    return switch (key.split("\\.")[0]) {
      case "tick" -> Source.tick(tick, tick, key).filter(table::contains);
      case "iterator" -> Source.fromIterator(() -> rows);
      case "resource" ->
          Source.unfoldResource(
              () -> rows, it -> it.hasNext() ? Optional.of(it.next()) : Optional.empty(), it -> {});
      case "unfoldAsync" -> {
        var pool = Executors.newSingleThreadExecutor();
        yield Source.unfoldAsync(
            0,
            n ->
                CompletableFuture.supplyAsync(() -> take(table), pool)
                    .thenApply(row -> Optional.of(Pair.create(n, row))));
      }
      case "driver" -> Source.single(key).mapAsync(1, same -> query(table)).async();
      case "fixed" -> Source.single(key).mapAsync(1, same -> actors.after(300, key));
      default -> throw new IllegalArgumentException(key);
    };
  }

  private CompletableFuture<String> query(BlockingQueue<String> table) {
    var row = new CompletableFuture<String>();
    forDriver.add(() -> row.complete(take(table)));
    return row;
  }

  private static <T> T take(BlockingQueue<T> queue) {
    try {
      return queue.take();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
