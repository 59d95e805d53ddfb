package testapp;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.actor.typed.javadsl.AskPattern;
import org.apache.pekko.actor.typed.receptionist.Receptionist;
import org.apache.pekko.actor.typed.receptionist.ServiceKey;
import org.apache.pekko.pattern.Patterns;

/** Sends its own {@code Done} and the framework's, and gets an answer from a service. */
public final class NamesakesApp {
  private NamesakesApp() {}

  record Done(String id) {}

  interface Reply {}

  /** Only a signature shows that it is a message. */
  record Year() implements Reply {}

  record Query(org.apache.pekko.actor.typed.ActorRef<Reply> replyTo) {}

  /** It is only piped. */
  record MonthDay() {}

  /** Nothing sends these two. */
  record Period() {}

  record YearMonth(String id) {}

  public static void main(String[] arguments) {
    Scene.main(
        () -> {
          ActorSystem system = ActorSystem.create("namesakes", Scene.config(""));
          ActorRef sink = Doer.sink(system, "sink");
          sink.tell(new Done("own"), ActorRef.noSender());
          sink.tell(org.apache.pekko.Done.done(), ActorRef.noSender());
          sink.tell(org.apache.pekko.NotUsed.notUsed(), ActorRef.noSender());
          Object[] states = {new Period(), new YearMonth("own")};
          sink.tell(java.time.Year.of(states.length), ActorRef.noSender());
          sink.tell(java.time.Period.ZERO, ActorRef.noSender());
          sink.tell(java.time.YearMonth.of(1, 1), ActorRef.noSender());
          Patterns.pipe(CompletableFuture.supplyAsync(() -> new MonthDay()), system.dispatcher())
              .to(sink);
          sink.tell(java.time.MonthDay.of(1, 1), ActorRef.noSender());
          var typed = Adapter.toTyped(system);
          AskPattern.<Receptionist.Command, Receptionist.Listing>ask(
                  typed.receptionist(),
                  replyTo -> Receptionist.find(ServiceKey.create(String.class, "key"), replyTo),
                  Duration.ofSeconds(60),
                  typed.scheduler())
              .toCompletableFuture()
              .join();
          system.terminate();
          system.getWhenTerminated().toCompletableFuture().join();
        });
  }
}
