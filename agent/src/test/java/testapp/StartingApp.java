package testapp;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.pekko.Done;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.CoordinatedShutdown;
import org.apache.pekko.pattern.Patterns;

/** Starts an actor system with the given settings, and sends one message during its shutdown. */
public final class StartingApp {
  private StartingApp() {}

  public static void main(String[] arguments) {
    ActorSystem system;
    try {
      system = ActorSystem.create("starting", Scene.config(String.join(",", arguments)));
    } catch (RuntimeException | LinkageError refused) {
      System.exit(0);
      return;
    }
    System.out.println("futureFields " + CompletableFuture.class.getFields().length);
    System.out.println("manifest " + StartingApp.class.getResource("/META-INF/MANIFEST.MF"));
    ActorRef late = Doer.spawn(system, "late", Doer::answer);
    CoordinatedShutdown.get(system)
        .addTask(
            CoordinatedShutdown.PhaseBeforeServiceUnbind(),
            "lastWords",
            () -> {
              var later = CompletableFuture.delayedExecutor(700, TimeUnit.MILLISECONDS);
              return CompletableFuture.supplyAsync(() -> Note.root("lastWords"), later)
                  .thenCompose(note -> Patterns.ask(late, note, Duration.ofSeconds(60)))
                  .thenApply(reply -> Done.done());
            });
    System.exit(0);
  }
}
