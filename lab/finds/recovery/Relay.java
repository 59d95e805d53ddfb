import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;

/** Relay FLOWS HOPS PAUSE_MS: each flow passes HOPS messages between two actors, and then releases with no ack. */
public class Relay {
  public record Hop(long id, int left) {}

  public record Ack(long id) {}

  public record Release(long id) {}

  public static class Payment extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().matchAny(any -> sender().tell(new Ack(-1), self())).build();
    }
  }

  public static class Dock extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Hop.class, hop -> {
            if (hop.left() > 0) {
              sender().tell(new Hop(hop.id(), hop.left() - 1), self());
            } else {
              sender().tell(new Release(hop.id()), self());
            }
          })
          .matchAny(any -> {})
          .build();
    }
  }

  public static void main(String[] arguments) throws Exception {
    ActorSystem system =
        ActorSystem.create(
            "shop",
            com.typesafe.config.ConfigFactory.parseString("pekko.actor.provider = local")
                .withFallback(com.typesafe.config.ConfigFactory.defaultReference()));
    ActorRef payment = system.actorOf(Props.create(Payment.class), "payment");
    ActorRef one = system.actorOf(Props.create(Dock.class), "one");
    ActorRef two = system.actorOf(Props.create(Dock.class), "two");
    payment.tell("pay", one);
    Thread.sleep(5000);
    for (long id = 0; id < Long.parseLong(arguments[0]); id++) {
      one.tell(new Hop(id, Integer.parseInt(arguments[1])), two);
      Thread.sleep(Long.parseLong(arguments[2]));
    }
    Thread.sleep(1000);
    system.terminate();
    system.getWhenTerminated().toCompletableFuture().get();
    System.exit(0);
  }
}
