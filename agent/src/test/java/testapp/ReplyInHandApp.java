package testapp;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.AbstractActorWithStash;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.pattern.CircuitBreaker;
import org.apache.pekko.pattern.Patterns;
import scala.concurrent.Await;
import scala.concurrent.Future;

/**
 * Prints a line while, or after, a callback that is not the application's own has a reply. It exits
 * when its input ends. The argument is the scene.
 */
public final class ReplyInHandApp {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Semaphore REACHED = new Semaphore(0);
  private static final CountDownLatch CALLBACK_SET = new CountDownLatch(1);

  record Reply() {}

  record Other() {}

  private ReplyInHandApp() {}

  public static void main(String[] arguments) throws Exception {
    ActorSystem system = ActorSystem.create("owing", Scene.config(""));
    ActorRef echo = system.actorOf(Props.create(Echo.class), "echo");
    CircuitBreaker breaker = CircuitBreaker.create(system.scheduler(), 1, PATIENCE, PATIENCE);
    switch (arguments[0]) {
      case "breaker" ->
          breaker.callWithCircuitBreaker(() -> ask(echo, new Reply()), (reply, failure) -> block());
      case "unnamed" ->
          breaker.callWithCircuitBreaker(() -> ask(echo, new Other()), (reply, failure) -> block());
      case "zip" ->
          ask(echo, new Reply())
              .zipWith(Future.successful(1), (one, other) -> block(), system.dispatcher());
      case "sent" ->
          breaker.callWithCircuitBreaker(
              () -> ask(echo, new Reply()),
              (reply, failure) -> {
                echo.tell(new Other(), ActorRef.noSender());
                return block();
              });
      case "passed" -> {
        Future<Object> passed =
            Patterns.pipe(ask(echo, new Reply()), system.dispatcher()).pipeTo(echo, null);
        CALLBACK_SET.countDown();
        Await.ready(passed, scala.concurrent.duration.Duration.Inf());
        // It ends the dispatcher's threads, so the callback has returned.
        system.terminate();
        system.getWhenTerminated().toCompletableFuture().join();
        REACHED.release();
      }
      case "stasher" -> system.actorOf(Props.create(Stasher.class)).tell(new Other(), echo);
      default -> throw new IllegalArgumentException(arguments[0]);
    }
    CALLBACK_SET.countDown();
    REACHED.acquire();
    System.out.println("reached");
    System.in.readAllBytes();
    System.exit(0);
  }

  private static Future<Object> ask(ActorRef echo, Object message) {
    return Patterns.ask(echo, message, PATIENCE.toMillis());
  }

  private static boolean block() {
    REACHED.release();
    new Semaphore(0).acquireUninterruptibly();
    return false;
  }

  static final class Stasher extends AbstractActorWithStash {
    @Override
    public Receive createReceive() {
      return receiveBuilder().matchAny(message -> block()).build();
    }
  }

  static final class Echo extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .matchAny(
              message -> {
                CALLBACK_SET.await();
                getSender().tell(message, getSelf());
              })
          .build();
    }
  }
}
