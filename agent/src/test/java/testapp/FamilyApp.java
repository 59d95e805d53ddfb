package testapp;

import java.util.concurrent.CountDownLatch;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.routing.RoundRobinPool;

/** Starts a customer whose descendants, one of them behind a router, repeat its name. */
public final class FamilyApp {
  private static final CountDownLatch BORN = new CountDownLatch(2);

  private FamilyApp() {}

  public static void main(String[] arguments) throws InterruptedException {
    ActorSystem system = ActorSystem.create("family", Scene.config(""));
    system.actorOf(Props.create(Customer.class), "secret");
    BORN.await();
    system.terminate();
    system.getWhenTerminated().toCompletableFuture().join();
    System.exit(0);
  }

  static final class Customer extends AbstractActor {
    Customer() {
      getContext().actorOf(Props.create(Cart.class), "cart-secret");
      getContext().actorOf(new RoundRobinPool(1).props(Props.create(Cart.class)), "carts");
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder().build();
    }
  }

  static final class Cart extends AbstractActor {
    Cart() {
      getContext().actorOf(Props.create(Line.class), "line-secret");
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder().build();
    }
  }

  static final class Line extends AbstractActor {
    Line() {
      getSelf().tell("born", getSelf());
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder().matchAny(born -> BORN.countDown()).build();
    }
  }
}
