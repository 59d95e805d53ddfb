import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;

/**
 * Ships orders until it is killed, and one in 200 unpaid. It logs before and after each send, with
 * one system call a line, so its log outlives the kill.
 */
public class Depot {
  public record Pay(String k) {}

  public record Order(String k) {}

  public record Shipped(String k) {}

  static FileOutputStream log;

  static void log(String word, String k) throws IOException {
    log.write((word + " " + k + "\n").getBytes(StandardCharsets.UTF_8));
  }

  public static class Courier extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Shipped.class, it -> log("got", it.k())).build();
    }
  }

  public static class Clerk extends AbstractActor {
    private final ActorRef courier = getContext().actorOf(Props.create(Courier.class));

    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Pay.class, it -> {}).match(Order.class, this::ship).build();
    }

    private void ship(Order order) throws IOException {
      log("sending", order.k());
      courier.tell(new Shipped(order.k()), getSelf());
      log("sent", order.k());
    }
  }

  /** The arguments are the start of its keys, and its log. */
  public static void main(String[] arguments) throws Exception {
    log = new FileOutputStream(arguments[1], true);
    ActorSystem system = ActorSystem.create("depot");
    List<ActorRef> clerks = new ArrayList<>();
    for (int number = 0; number < 8; number++) {
      clerks.add(system.actorOf(Props.create(Clerk.class)));
    }
    System.out.println("ready");
    for (int order = 1; ; order++) {
      boolean paid = order % 200 != 0;
      String k = arguments[0] + (paid ? "-paid-" : "-unpaid-") + order;
      ActorRef clerk = clerks.get(order % clerks.size());
      if (paid) {
        clerk.tell(new Pay(k), null);
      }
      clerk.tell(new Order(k), null);
      if (order % 8 == 0) {
        Thread.sleep(1);
      }
    }
  }
}
