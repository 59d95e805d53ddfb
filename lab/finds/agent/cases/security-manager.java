package app;

import static app.Support.*;

import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.pekko.actor.*;
import org.apache.pekko.pattern.Patterns;

/** The JVM has a security manager, whose policy grants everything to all code. It needs JDK 17 to 23. */
class Main {
  public static void main(String[] args) {
    ActorSystem system = system("");
    Orders.place(system, 0, 10);
    end(system);
  }
}

/** A shop that ships after payment, by several routes. The buggy route does not wait for the payment. */
final class Orders {
  record Order(String k, String route) {}
  record Charge(String k, String route) {}
  record Paid(String k, String route) {}
  record Due(String k) {}
  record Ship(String k) {}

  static final Set<String> shipped = ConcurrentHashMap.newKeySet();

  public static class Bank extends AbstractActor {
    public Receive createReceive() {
      return receiveBuilder()
          .match(Charge.class, c -> getSender().tell(new Paid(c.k(), c.route()), getSelf()))
          .build();
    }
  }

  public static class Dock extends AbstractActor {
    public Receive createReceive() {
      return receiveBuilder().match(Ship.class, ship -> shipped.add(ship.k())).build();
    }
  }

  public static class Shop extends AbstractActorWithTimers {
    final ActorRef bank = getContext().actorOf(Props.create(Bank.class, Bank::new), "bank");
    final ActorRef dock = getContext().actorOf(Props.create(Dock.class, Dock::new), "dock");

    void ship(String k) {
      dock.tell(new Ship(k), ActorRef.noSender());
    }

    CompletionStage<Object> charge(Order order) {
      return Patterns.ask(bank, new Charge(order.k(), order.route()), Duration.ofSeconds(5));
    }

    void take(Order order) {
      String k = order.k();
      switch (order.route()) {
        case "callback" -> charge(order).thenRunAsync(() -> ship(k), getContext().getDispatcher());
        case "common-pool" -> charge(order).thenRunAsync(() -> ForkJoinPool.commonPool().execute(() -> ship(k)), getContext().getDispatcher());
        case "pipe" -> Patterns.pipe(charge(order), getContext().getDispatcher()).to(getSelf());
        default -> bank.tell(new Charge(k, order.route()), getSelf());
      }
      if (order.route().equals("buggy")) {
        ship(k);
      }
    }

    void paid(Paid paid) {
      String k = paid.k();
      switch (paid.route()) {
        case "buggy" -> {}
        case "timer" -> getTimers().startSingleTimer(k, new Due(k), Duration.ofMillis(20));
        case "scheduler" -> getContext().getSystem().scheduler().scheduleOnce(Duration.ofMillis(20), () -> ship(k), getContext().getDispatcher());
        default -> ship(k);
      }
    }

    public Receive createReceive() {
      return receiveBuilder()
          .match(Order.class, this::take)
          .match(Paid.class, this::paid)
          .match(Due.class, due -> ship(due.k()))
          .build();
    }
  }

  static void place(ActorSystem system, int from, int to) {
    ActorRef shop = system.actorOf(Props.create(Shop.class, Shop::new));
    Set<String> keys = new TreeSet<>();
    for (int i = from; i < to; i++) {
      for (String route : List.of("common-pool", "tell", "callback", "pipe", "timer", "scheduler", "buggy")) {
        String k = route + "-" + i;
        keys.add(k);
        violatedIf(route.equals("buggy"), "paid-first", k);
        List.of("own-order", "shipped", "paid-once").forEach(rule -> violatedIf(false, rule, k));
        shop.tell(new Order(k, route), ActorRef.noSender());
        sleep(i == from ? 200 : 0);
      }
    }
    sleep(3000);
    keys.removeAll(shipped);
    if (!keys.isEmpty()) {
      harm("never shipped: " + keys);
    }
  }
}
