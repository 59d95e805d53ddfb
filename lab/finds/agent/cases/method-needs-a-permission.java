package app;

import static app.Support.*;

import java.util.concurrent.ForkJoinPool;
import org.apache.pekko.actor.*;

/**
 * Under a security manager, a rule calls a method that reads a system property, and the send is on
 * the common pool, whose threads have no permissions. CONTROL=1 sends from the actor.
 */
class Main {
  record Order(String k) {}

  record Ship(String k) {
    public String key() {
      return System.getProperty("shop.prefix", "") + k;
    }
  }

  public static class Shop extends AbstractActor {
    final boolean onPool = !"1".equals(System.getenv("CONTROL"));

    public Receive createReceive() {
      ActorRef self = getSelf();
      return receiveBuilder()
          .match(Order.class, order -> {
            Runnable ship = () -> self.tell(new Ship(order.k()), ActorRef.noSender());
            if (onPool) {
              ForkJoinPool.commonPool().execute(ship);
            } else {
              ship.run();
            }
          })
          .match(Ship.class, ship -> {})
          .build();
    }
  }

  public static void main(String[] args) {
    ActorSystem system = system("");
    ActorRef shop = system.actorOf(Props.create(Shop.class, Shop::new));
    for (int i = 0; i < 10; i++) {
      violatedIf(false, "paid-first", "order-" + i);
      shop.tell(new Order("order-" + i), ActorRef.noSender());
    }
    sleep(2000);
    end(system);
  }
}
