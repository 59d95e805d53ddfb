import com.typesafe.config.ConfigFactory;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;

/**
 * A JVM that has an actor system and no remoting. With no argument it has no actors, and runs until
 * it is killed. With one, it sends each odd value once and exits. odd_values.py lists the same.
 */
public final class Bystander {
  public record Odd(int number, Object value) {}

  public static final class Sink extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().matchAny(message -> {}).build();
    }
  }

  private static final List<Object> VALUES =
      List.of(
          Long.MIN_VALUE,
          BigInteger.TWO.pow(100),
          new BigDecimal("0.1000000000000000000001"),
          "",
          "042",
          "\"\\\n\0</script>",
          "\u202e\ud83d\ude9a",
          "x".repeat(200));

  public static void main(String[] arguments) throws InterruptedException {
    var local = ConfigFactory.parseString("pekko.actor.provider = local");
    ActorSystem system = ActorSystem.create("bystander", local);
    if (arguments.length > 0) {
      ActorRef sink = system.actorOf(Props.create(Sink.class, Sink::new));
      Thread.sleep(2_000);
      for (int number = 0; number < VALUES.size(); number++) {
        sink.tell(new Odd(number, VALUES.get(number)), ActorRef.noSender());
      }
      Thread.sleep(3_000);
      system.terminate();
    }
  }
}
