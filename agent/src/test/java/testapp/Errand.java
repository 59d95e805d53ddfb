package testapp;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;

/** A message that makes a new actor run some code. A test finds that step by the id. */
public record Errand(String id, Runnable code) {
  /** Has that step come after the running code, and waits for it in a way that orders nothing. */
  static void run(ActorSystem system, String id, Runnable code) {
    Semaphore done = new Semaphore(0);
    Runnable all =
        () -> {
          code.run();
          done.release();
        };
    system.actorOf(Props.create(Runner.class)).tell(new Errand(id, all), ActorRef.noSender());
    await(done, 1);
  }

  static void run(ActorSystem system, String id) {
    run(system, id, () -> {});
  }

  static void await(Semaphore done, int times) {
    try {
      if (!done.tryAcquire(times, 60, TimeUnit.SECONDS)) {
        throw new AssertionError("waited for a minute");
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  static final class Runner extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Errand.class, errand -> errand.code.run()).build();
    }
  }
}
