package testapp;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.pattern.Patterns;
import org.apache.pekko.persistence.AbstractPersistentActor;
import org.apache.pekko.persistence.SaveSnapshotSuccess;
import org.apache.pekko.persistence.typed.PersistenceId;
import org.apache.pekko.persistence.typed.javadsl.CommandHandler;
import org.apache.pekko.persistence.typed.javadsl.EventHandler;
import org.apache.pekko.persistence.typed.javadsl.EventSourcedBehavior;
import org.apache.pekko.persistence.typed.state.javadsl.DurableStateBehavior;

/** Each style of persistent actor writes twice and stops, and then recovers under another name. */
public final class JournalApp {
  private static final Semaphore WRITTEN = new Semaphore(0);

  /** A journal and a store of durable state both have it. */
  private static final String SHARED_ID = "order";

  private JournalApp() {}

  public static void main(String[] arguments) {
    Scene.main(
        () -> {
          Path snapshots = Files.createTempDirectory(Path.of("target"), "snapshots");
          String settings =
              """
              pekko.persistence.snapshot-store.plugin = pekko.persistence.snapshot-store.local
              pekko.persistence.snapshot-store.local.dir = "%s"
              """;
          ActorSystem system =
              ActorSystem.create("journals", Scene.config(settings.formatted(snapshots)));
          for (String style : List.of("classic", "events", "state", "snapshot", "retained")) {
            ActorRef writer = spawn(system, style, style + "-writer");
            for (int write = 0; write < 2; write++) {
              writer.tell("write", ActorRef.noSender());
              WRITTEN.acquire();
              // Stores tell snapshots apart by their milliseconds.
              Thread.sleep(2);
            }
            stop(writer);
            stop(spawn(system, style, style + "-reader"));
          }
          stop(system.actorOf(Props.create(Greeting.class), "classic-greeter"));
          stop(Adapter.toClassic(Adapter.spawn(system, greeting(0), "typed-greeter")));
          stop(Adapter.toClassic(Adapter.spawn(system, greeting(1000), "slow-greeter")));
        });
  }

  private static ActorRef spawn(ActorSystem system, String style, String name) {
    return switch (style) {
      case "classic" -> system.actorOf(Props.create(Classic.class), name);
      case "snapshot" -> system.actorOf(Props.create(Cache.class), name);
      case "events" -> Adapter.toClassic(Adapter.spawn(system, new Events(SHARED_ID), name));
      case "retained" -> Adapter.toClassic(Adapter.spawn(system, new Retained(), name));
      default -> Adapter.toClassic(Adapter.spawn(system, new State(), name));
    };
  }

  private static void stop(ActorRef actor) throws Exception {
    Patterns.gracefulStop(actor, Duration.ofSeconds(60), "stop").toCompletableFuture().get();
  }

  /** It sends before it knows its persistence id. */
  private static Behavior<String> greeting(int slowMillis) {
    return Behaviors.setup(
        context -> {
          context.spawnAnonymous(Behaviors.empty());
          Thread.sleep(slowMillis);
          return new Events(SHARED_ID);
        });
  }

  /** So does this. */
  static final class Greeting extends Classic {
    Greeting() {
      getSelf().tell("hello", getSelf());
    }
  }

  /** It sends while it recovers its first event. */
  static class Classic extends AbstractPersistentActor {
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

  /** It saves snapshots, and never an event. */
  static final class Cache extends AbstractPersistentActor {
    @Override
    public String persistenceId() {
      return "cache";
    }

    @Override
    public Receive createReceiveRecover() {
      return receiveBuilder().matchAny(any -> {}).build();
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .matchEquals("write", this::saveSnapshot)
          .match(SaveSnapshotSuccess.class, saved -> WRITTEN.release())
          .matchEquals("stop", stop -> getContext().stop(getSelf()))
          .build();
    }
  }

  /** It saves a snapshot after each event. */
  static final class Retained extends Events {
    Retained() {
      super("retained");
    }

    @Override
    public boolean shouldSnapshot(String state, String event, long sequenceNr) {
      return true;
    }
  }

  static class Events extends EventSourcedBehavior<String, String, String> {
    Events(String id) {
      super(PersistenceId.ofUniqueId(id));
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
      super(PersistenceId.ofUniqueId(SHARED_ID));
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
