import com.typesafe.config.ConfigFactory;
import java.util.Scanner;
import org.apache.pekko.actor.*;

/**
 * Runs workers, and releases a key once its worker on another JVM is found gone. Arguments: its own
 * port, and the workers'. Commands: work KEY, look KEY, leave.
 */
public class Lookout {
  public record Release(String k) {}

  public static class Worker extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().matchAny(any -> getContext().stop(self())).build();
    }

    @Override
    public void postStop() {
      System.out.println("stopped " + self().path().name());
    }
  }

  public static class Finder extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(
              String.class,
              k -> getContext().actorSelection(workers + k).tell(new Identify(k), self()))
          .match(
              ActorIdentity.class,
              answer -> answer.getActorRef().isEmpty(),
              answer -> self().tell(new Release((String) answer.correlationId()), self()))
          .match(Release.class, release -> System.out.println("released " + release.k()))
          .build();
    }
  }

  static String workers;

  public static void main(String[] arguments) {
    workers = "pekko://yard@127.0.0.1:" + arguments[1] + "/user/";
    String settings =
        "pekko.actor.provider = remote, pekko.remote.artery.canonical {hostname = 127.0.0.1, port = %s}";
    var config = ConfigFactory.parseString(settings.formatted(arguments[0]));
    var system = ActorSystem.create("yard", config.withFallback(ConfigFactory.load()));
    ActorRef finder = system.actorOf(Props.create(Finder.class), "finder");
    System.out.println("up");
    for (var in = new Scanner(System.in); in.hasNext(); ) {
      switch (in.next()) {
        case "work" -> system.actorOf(Props.create(Worker.class), in.next()).tell("go", null);
        case "look" -> finder.tell(in.next(), null);
        default -> System.exit(0);
      }
    }
  }
}
