package testapp;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.pattern.Patterns;
import scala.concurrent.ExecutionContext;
import scala.concurrent.duration.Duration;

/** Prints a line while an actor's thread is blocked in the midst of stopping it. */
public final class StoppingApp {
  private static final Semaphore REACHED = new Semaphore(0);

  record Hello() {}

  private StoppingApp() {}

  public static void main(String[] arguments) throws Exception {
    ActorSystem system = ActorSystem.create("stopping", Scene.config(""));
    ActorRef leaver = system.actorOf(Props.create(Leaver.class, arguments[0]), "leaver");
    // This watcher is told on the thread that stops the actor.
    Patterns.gracefulStop(leaver, Duration.create(2, TimeUnit.MINUTES), "watched")
        .onComplete(ended -> block(), ExecutionContext.fromExecutor(Runnable::run));
    leaver.tell(new Hello(), ActorRef.noSender());
    REACHED.acquire();
    System.out.println("reached");
    System.in.readAllBytes();
    System.exit(0);
  }

  private static boolean block() {
    REACHED.release();
    new Semaphore(0).acquireUninterruptibly();
    return true;
  }

  /** Stops when it is greeted. */
  public static final class Leaver extends AbstractActor {
    private final String scene;

    public Leaver(String scene) {
      this.scene = scene;
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Hello.class, hello -> getContext().stop(getSelf()))
          .matchAny(other -> {})
          .build();
    }

    @Override
    public void postStop() {
      if (scene.equals("postStop")) {
        block();
      }
    }
  }
}
