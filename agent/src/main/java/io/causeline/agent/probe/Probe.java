package io.causeline.agent.probe;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.apache.pekko.actor.AbstractActorWithStash;
import org.apache.pekko.actor.AbstractActorWithTimers;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.pattern.Patterns;
import org.apache.pekko.routing.RoundRobinPool;
import org.apache.pekko.util.MessageBuffer;
import scala.concurrent.ExecutionContext;
import scala.concurrent.Future;
import scala.concurrent.Promise;
import scala.runtime.AbstractPartialFunction;
import scala.runtime.BoxedUnit;

/** A silent, local actor system that uses each feature of the framework that has a hook. */
public final class Probe {
  /** Generous, because the application is starting on the same cores. */
  static final Duration PATIENCE = Duration.ofSeconds(60);

  private static final String SETTINGS =
      """
      pekko {
        loggers = [], use-slf4j = off, loglevel = off, stdout-loglevel = off, log-dead-letters = off
        extensions = [], library-extensions = []
        daemonic = on, jvm-shutdown-hooks = off, jvm-exit-on-fatal-error = off
        coordinated-shutdown { run-by-jvm-shutdown-hook = off, exit-jvm = off }
        actor {
          provider = local, serialize-messages = off, serialize-creators = off
          default-dispatcher.fork-join-executor { parallelism-min = 1, parallelism-max = 1 }
          internal-dispatcher.fork-join-executor { parallelism-min = 1, parallelism-max = 1 }
        }
      }
      """;

  /** The probe's messages. */
  enum Note {
    ASK,
    TICK,
    FAIL
  }

  private Probe() {}

  public static void run(boolean typed)
      throws InterruptedException, ExecutionException, TimeoutException {
    // The defaults that the application has just parsed are cached under the framework's loader.
    // A system with any other loader would parse them again, and push them out of that cache.
    ClassLoader loader = Probe.class.getClassLoader().getParent();
    Config defaults = ConfigFactory.defaultReference(loader);
    Config config = ConfigFactory.parseString(SETTINGS).withFallback(defaults);
    ActorSystem system = ActorSystem.create("causeline-probe", config, loader);
    try {
      ActorRef pool = system.actorOf(new RoundRobinPool(1).props(Props.create(Stasher.class)));
      await(pool, Note.ASK);
      // A poison pill would be recorded, as any thread's is.
      system.stop(pool);
      Patterns.gracefulStop(pool, PATIENCE, Note.TICK).toCompletableFuture().get();
      pool.tell(Note.ASK, ActorRef.noSender());
      system.actorSelection("/user/nobody").tell(Note.ASK, pool);
      system.getEventStream().publish(Note.TICK);
      MessageBuffer.empty().append(Note.ASK, pool).forEach((message, sender) -> {});
      ExecutionContext direct = ExecutionContext.fromExecutor(Runnable::run);
      Future<Note> merged = Future.successful(Note.ASK).flatMap(Future::successful, direct);
      Promise.<Note>apply().completeWith(merged);
      if (typed) {
        TypedProbe.run(system);
      }
    } finally {
      system.terminate();
    }
  }

  static void await(ActorRef target, Note question)
      throws InterruptedException, ExecutionException, TimeoutException {
    Patterns.ask(target, question, PATIENCE)
        .thenApply(reply -> reply)
        .toCompletableFuture()
        .get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
  }

  /** Holds the question back until its child has failed, been restarted, and heard its timers. */
  public static final class Stasher extends AbstractActorWithStash {
    private boolean ready;

    @Override
    public void preStart() {
      ActorRef child = getContext().actorOf(Props.create(Ticker.class));
      child.tell(Note.FAIL, getSelf());
      getContext().watchWith(child, Note.TICK);
    }

    @Override
    public Receive createReceive() {
      return new Receive(new Handler(this::handle));
    }

    private void handle(Note note) {
      if (note == Note.TICK) {
        ready = true;
        unstashAll();
      } else if (ready) {
        getSender().tell(note, getSelf());
      } else {
        stash();
        getContext().getChildren().forEach(child -> child.tell(Note.TICK, getSelf()));
      }
    }
  }

  /** Fails when told to, and stops when a timer that it was told to start has fired. */
  public static final class Ticker extends AbstractActorWithTimers {
    @Override
    public Receive createReceive() {
      return new Receive(new Handler(this::handle));
    }

    private void handle(Note note) {
      if (note == Note.FAIL) {
        throw new IllegalStateException("as planned");
      } else if (note == Note.TICK) {
        getTimers().startTimerWithFixedDelay(note, Note.ASK, Duration.ofMillis(1));
      } else {
        getContext().stop(getSelf());
      }
    }
  }

  /** The framework's own builder of these takes other interfaces in Pekko 2. */
  static final class Handler extends AbstractPartialFunction<Object, BoxedUnit> {
    private final Consumer<Note> code;

    Handler(Consumer<Note> code) {
      this.code = code;
    }

    @Override
    public boolean isDefinedAt(Object message) {
      return message instanceof Note;
    }

    @Override
    public BoxedUnit apply(Object message) {
      code.accept((Note) message);
      return BoxedUnit.UNIT;
    }
  }
}
