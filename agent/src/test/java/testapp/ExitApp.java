package testapp;

import java.util.Arrays;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.AbstractActorWithStash;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;

/** Exits while its actors are at work, and says which processes and threads it sees. */
public final class ExitApp {
  private static final Semaphore BUSY = new Semaphore(0);

  private ExitApp() {}

  public static void main(String[] arguments) throws Exception {
    ActorSystem system = ActorSystem.create("exit", Scene.config("pekko.jvm-shutdown-hooks = off"));
    system.actorOf(Props.create(Counter.class), "counter").tell(1, ActorRef.noSender());
    system.actorOf(Props.create(Stasher.class), "blocked").tell("block", ActorRef.noSender());
    system.actorOf(Props.create(Stasher.class), "stashing").tell("stash", ActorRef.noSender());
    system.actorOf(Props.create(Unborn.class), "unborn");
    BUSY.acquire(4);

    Process own = new ProcessBuilder("cat").start();
    ProcessHandle self = ProcessHandle.current();
    var byParent = ProcessHandle.allProcesses().filter(it -> self.equals(it.parent().orElse(null)));
    System.out.println("own [" + own.pid() + "]");
    System.out.println("children " + self.children().toList());
    System.out.println("descendants " + self.descendants().toList());
    System.out.println("byParent " + byParent.toList());
    Thread[] group = new Thread[1000];
    Thread.enumerate(group);
    System.out.println("threads " + Arrays.toString(group));
    system.actorOf(Props.create(Stasher.class), "exiting").tell("exit", ActorRef.noSender());
  }

  private static void block() throws InterruptedException {
    BUSY.release();
    new CountDownLatch(1).await();
  }

  static final class Counter extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(
              Integer.class,
              step -> {
                System.out.println("step " + step);
                BUSY.release(step == 1 ? 1 : 0);
                Thread.sleep(1);
                getSelf().tell(step + 1, getSelf());
              })
          .build();
    }
  }

  static final class Stasher extends AbstractActorWithStash {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .matchEquals("block", any -> block())
          .matchEquals("exit", any -> System.exit(0))
          .matchAny(
              any -> {
                stash();
                block();
              })
          .build();
    }
  }

  static final class Unborn extends AbstractActor {
    Unborn() throws InterruptedException {
      block();
    }

    @Override
    public Receive createReceive() {
      return emptyBehavior();
    }
  }
}
