import org.apache.pekko.actor.*;

/** Obeys the lines "pay ID" and "release ID" of its standard input. */
public class Steps {
  public record Pay(long id) {}

  public record Ack(long id) {}

  public record Go(long id) {}

  public record Release(long id) {}

  public static class Payment extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Pay.class, p -> sender().tell(new Ack(p.id()), self())).build();
    }
  }

  public static class Truck extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().matchAny(message -> {}).build();
    }
  }

  public static class Dock extends AbstractActor {
    private final ActorRef truck = context().system().actorOf(Props.create(Truck.class), "truck");

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Go.class, go -> truck.tell(new Release(go.id()), self()))
          .matchAny(message -> {})
          .build();
    }
  }

  public static void main(String[] arguments) throws Exception {
    ActorSystem system =
        ActorSystem.create(
            "steps",
            com.typesafe.config.ConfigFactory.parseString("pekko.actor.provider = local")
                .withFallback(com.typesafe.config.ConfigFactory.defaultReference()));
    ActorRef payment = system.actorOf(Props.create(Payment.class), "payment");
    ActorRef dock = system.actorOf(Props.create(Dock.class), "dock");
    System.out.println("UP");
    var input = new java.util.Scanner(System.in);
    while (input.hasNext()) {
      String verb = input.next();
      long id = input.nextLong();
      if (verb.equals("pay")) {
        payment.tell(new Pay(id), dock);
      } else {
        dock.tell(new Go(id), ActorRef.noSender());
      }
    }
    Thread.sleep(300);
    system.terminate();
    system.getWhenTerminated().toCompletableFuture().get();
    System.exit(0);
  }
}
