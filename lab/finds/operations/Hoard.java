import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.Base64;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;

/**
 * Each line of input starts a chain of 100 messages with random texts. If the line is "spill", the
 * chain ends with a Spill, so that a report holds it. Otherwise it only fills the archives.
 */
public class Hoard {
  public record Hop(int left, boolean spills, String a, String b, String c, String d) {}

  public record Spill() {}

  static Hop hop(int left, boolean spills) {
    return new Hop(left, spills, someText(), someText(), someText(), someText());
  }

  static String someText() {
    byte[] bytes = new byte[189];
    ThreadLocalRandom.current().nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  public static class Carrier extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Hop.class, it -> it.left() > 0, it -> self().tell(hop(it.left() - 1, it.spills()), self()))
          .match(Hop.class, Hop::spills, it -> self().tell(new Spill(), self()))
          .matchAny(message -> {})
          .build();
    }
  }

  public static void main(String[] arguments) throws Exception {
    ActorSystem system =
        ActorSystem.create(
            "hoard",
            com.typesafe.config.ConfigFactory.parseString("pekko.actor.provider = local")
                .withFallback(com.typesafe.config.ConfigFactory.defaultReference()));
    ActorRef carrier = system.actorOf(Props.create(Carrier.class), "carrier");
    System.out.println("READY");
    new BufferedReader(new InputStreamReader(System.in))
        .lines()
        .forEach(line -> carrier.tell(hop(100, line.equals("spill")), ActorRef.noSender()));
    System.exit(0);
  }
}
