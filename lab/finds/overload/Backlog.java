import com.typesafe.config.ConfigFactory;
import java.util.ArrayDeque;
import org.apache.pekko.actor.*;

/**
 * A clerk posts 200 entries a second for 10 s to a ledger that books 50 a second, and every 50th
 * seven steps late. Argument: the ledger fails, and is restarted, after each so many entries.
 */
public class Backlog {
  public record Order(long id) {}

  public record Post(long id) {}

  public record Booked(long id) {}

  private static final ArrayDeque<long[]> putOff = new ArrayDeque<>();
  private static long failsEvery;
  private static ActorRef ledger;
  private static ActorRef desk;

  public static class Desk extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().matchAny(any -> {}).build();
    }
  }

  public static class Clerk extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Order.class, it -> ledger.tell(new Post(it.id), self())).build();
    }
  }

  public static class Ledger extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Post.class, this::book).build();
    }

    private void book(Post post) throws InterruptedException {
      Thread.sleep(20);
      if (post.id % 50 == 3) {
        putOff.add(new long[] {post.id, post.id + 7});
      } else {
        desk.tell(new Booked(post.id), self());
      }
      if (!putOff.isEmpty() && putOff.peek()[1] == post.id) {
        long id = putOff.remove()[0];
        desk.tell(new Booked(id), self());
        System.out.println("FLOW " + id + " bad " + System.currentTimeMillis());
      }
      if (post.id % failsEvery == failsEvery - 25) {
        throw new IllegalStateException("the audit trail is away");
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    failsEvery = Long.parseLong(arguments[0]);
    String settings = "pekko.actor.provider = local\npekko.loglevel = OFF";
    ActorSystem system =
        ActorSystem.create(
            "books", ConfigFactory.parseString(settings).withFallback(ConfigFactory.defaultReference()));
    desk = system.actorOf(Props.create(Desk.class), "desk");
    ledger = system.actorOf(Props.create(Ledger.class), "ledger");
    ActorRef clerk = system.actorOf(Props.create(Clerk.class), "clerk");
    Thread.sleep(4_000);
    for (long id = 0; id < 2_000; id++) {
      Thread.sleep(5);
      clerk.tell(new Order(id), ActorRef.noSender());
    }
    System.in.readAllBytes();
    System.exit(0);
  }
}
