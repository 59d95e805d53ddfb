package testapp;

import java.time.Duration;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.actor.typed.javadsl.AskPattern;
import org.apache.pekko.actor.typed.receptionist.Receptionist;
import org.apache.pekko.actor.typed.receptionist.ServiceKey;

/** Sends its own {@code Done} and the framework's, and gets an answer from a service. */
public final class NamesakesApp {
  private NamesakesApp() {}

  record Done(String id) {}

  public static void main(String[] arguments) {
    Scene.main(
        () -> {
          ActorSystem system = ActorSystem.create("namesakes", Scene.config(""));
          ActorRef sink = Doer.sink(system, "sink");
          sink.tell(new Done("own"), ActorRef.noSender());
          sink.tell(org.apache.pekko.Done.done(), ActorRef.noSender());
          sink.tell(org.apache.pekko.NotUsed.notUsed(), ActorRef.noSender());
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
