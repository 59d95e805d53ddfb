package testapp;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.pattern.Patterns;
import org.apache.pekko.persistence.AbstractPersistentActor;
import org.apache.pekko.persistence.typed.PersistenceId;
import org.apache.pekko.persistence.typed.javadsl.CommandHandler;
import org.apache.pekko.persistence.typed.javadsl.EventHandler;
import org.apache.pekko.persistence.typed.javadsl.EventSourcedBehavior;
import org.apache.pekko.persistence.typed.state.javadsl.DurableStateBehavior;

/** Each style of persistent actor writes twice and stops, and then recovers under another name. */
public final class JournalApp {
  private static final Semaphore WRITTEN = new Semaphore(0);

  private JournalApp() {}

  public static void main(String[] arguments) {
    Scene.main(
        () -> {
          ActorSystem system = ActorSystem.create("journals", Scene.config(""));
          for (String style : List.of("classic", "events", "state")) {
            ActorRef writer = spawn(system, style, style + "-writer");
            for (int write = 0; write < 2; write++) {
              writer.tell("write", ActorRef.noSender());
              WRITTEN.acquire();
            }
            stop(writer);
            stop(spawn(system, style, style + "-reader"));
          }
        });
  }

  private static ActorRef spawn(ActorSystem system, String style, String name) {
    return switch (style) {
      case "classic" -> system.actorOf(Props.create(Classic.class), name);
      case "events" -> Adapter.toClassic(Adapter.spawn(system, new Events(), name));
      default -> Adapter.toClassic(Adapter.spawn(system, new State(), name));
    };
  }

  private static void stop(ActorRef actor) throws Exception {
    Patterns.gracefulStop(actor, Duration.ofSeconds(60), "stop").toCompletableFuture().get();
  }

  /** It sends while it recovers its first event. */
  static final class Classic extends AbstractPersistentActor {
    @Override
    public String persistenceId() {
      return "classic";
    }

    @Override
    public Receive createReceiveRecover() {
      return receiveBuilder()
          .matchEquals(1L, first -> getSelf().tell("recovering", getSelf()))
          .matchAny(other -> {})
          .build();
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .matchEquals("write", write -> persist(lastSequenceNr() + 1, done -> WRITTEN.release()))
          .matchEquals("stop", stop -> getContext().stop(getSelf()))
          .matchAny(other -> {})
          .build();
    }
  }

  static final class Events extends EventSourcedBehavior<String, String, String> {
    Events() {
      super(PersistenceId.ofUniqueId("events"));
    }

    @Override
    public String emptyState() {
      return "";
    }

    @Override
    public CommandHandler<String, String, String> commandHandler() {
      return (state, command) ->
          command.equals("stop")
              ? Effect().stop()
              : Effect().persist(command).thenRun(() -> WRITTEN.release());
    }

    @Override
    public EventHandler<String, String> eventHandler() {
      return (state, event) -> event;
    }
  }

  static final class State extends DurableStateBehavior<String, String> {
    State() {
      super(PersistenceId.ofUniqueId("state"));
    }

    @Override
    public String emptyState() {
      return "";
    }

    @Override
    public org.apache.pekko.persistence.typed.state.javadsl.CommandHandler<String, String>
        commandHandler() {
      return (state, command) ->
          command.equals("stop")
              ? Effect().stop()
              : Effect().persist(command).thenRun(() -> WRITTEN.release());
    }
  }
}
