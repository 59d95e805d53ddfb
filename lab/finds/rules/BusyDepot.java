import org.apache.pekko.actor.*;

/**
 * Arguments: ROLE. Each JVM has an actor /user/truck. As "busy", that works through a long mailbox.
 * As "dock", for each line of input it is released, takes four steps, and never confirms.
 */
public class BusyDepot {
  public record Go(long id) {}

  public record Release(long id, String truck) {}

  public record Confirm(long id) {}

  public record Chore(int left) {}

  public record Load() {}

  public static class Truck extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Release.class, release -> self().tell(new Chore(3), self()))
          .match(Chore.class, it -> it.left() > 1, it -> self().tell(new Chore(it.left() - 1), self()))
          .match(Load.class, load -> Thread.sleep(20))
          .matchAny(other -> {})
          .build();
    }
  }

  public static class Dock extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(
              Go.class,
              go -> {
                sender().tell(new Release(go.id(), "truck"), self());
                System.out.println("RELEASED " + go.id() + " " + System.currentTimeMillis());
              })
          .build();
    }
  }

  public static void main(String[] arguments) throws Exception {
    ActorSystem system =
        ActorSystem.create(
            "depot",
            com.typesafe.config.ConfigFactory.parseString("pekko.actor.provider = local")
                .withFallback(com.typesafe.config.ConfigFactory.defaultReference()));
    ActorRef truck = system.actorOf(Props.create(Truck.class), "truck");
    ActorRef dock = system.actorOf(Props.create(Dock.class), "dock");
    System.out.println("READY");
    var input = new java.io.BufferedReader(new java.io.InputStreamReader(System.in));
    for (String line; (line = input.readLine()) != null; ) {
      String[] words = line.split(" ");
      if (words[0].equals("load")) {
        for (int n = Integer.parseInt(words[1]) * 50; n > 0; n--) {
          truck.tell(new Load(), ActorRef.noSender());
        }
      } else {
        dock.tell(new Go(Long.parseLong(words[1])), truck);
      }
    }
    System.exit(0);
  }
}
