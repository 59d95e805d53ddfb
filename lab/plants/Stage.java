import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.pattern.Patterns;

/** What the programs share. None of the bugs is here. */
final class Stage {
  static final Duration PATIENCE = Duration.ofSeconds(3);

  private Stage() {}

  static <T> CompletionStage<T> ask(ActorRef actor, Object question, Class<T> answer) {
    return Patterns.ask(actor, question, PATIENCE).thenApply(answer::cast);
  }

  /** Stands for a database's or a remote service's client. */
  static <T> CompletableFuture<T> slowly(long millis, Supplier<T> work) {
    return CompletableFuture.supplyAsync(
        work, CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS));
  }

  /** Makes a few requests, and then leaves the program running. */
  static void play(IntConsumer request) throws InterruptedException {
    for (int number = 1; number <= 8; number++) {
      request.accept(number);
      Thread.sleep(500);
    }
    System.out.println("played");
  }
}
