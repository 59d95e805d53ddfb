import org.apache.pekko.actor.*;

/**
 * Two JVMs that are joined by Artery: "dock PORT", and "bank PORT DOCKS-PORT FIRST-ID". The bank acks
 * four flows a second, the dock releases each 8 s after its ack, and the bank confirms that at once.
 * No flow breaks a rule. Each release is printed as "FLOW id ok millis".
 */
public class Pair {
  public record Ack(long id) implements java.io.Serializable {}

  public record Due(long id, ActorRef bank) {}

  public record Release(long id) implements java.io.Serializable {}

  public record Confirm(long id) implements java.io.Serializable {}

  public static class Payment extends AbstractActor {
    static String dock;

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Long.class, id -> context().actorSelection(dock).tell(new Ack(id), self()))
          .match(Release.class, it -> sender().tell(new Confirm(it.id()), self()))
          .build();
    }
  }

  public static class Dock extends AbstractActorWithTimers {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(
              Ack.class,
              ack ->
                  getTimers()
                      .startSingleTimer(
                          ack.id(), new Due(ack.id(), sender()), java.time.Duration.ofSeconds(8)))
          .match(
              Due.class,
              due -> {
                due.bank().tell(new Release(due.id()), self());
                System.out.println("FLOW " + due.id() + " ok " + System.currentTimeMillis());
              })
          .match(Confirm.class, it -> System.out.println("CONFIRMED " + it.id()))
          .build();
    }
  }

  public static void main(String[] arguments) throws Exception {
    ActorSystem system =
        ActorSystem.create(
            "pair",
            com.typesafe.config.ConfigFactory.parseString(
                    """
                    pekko.actor.provider = remote
                    pekko.actor.allow-java-serialization = on
                    pekko.actor.warn-about-java-serializer-usage = off
                    pekko.remote.artery.canonical.hostname = 127.0.0.1
                    pekko.remote.artery.canonical.port = %s
                    """
                        .formatted(arguments[1]))
                .withFallback(com.typesafe.config.ConfigFactory.defaultReference()));
    Thread input =
        new Thread(
            () -> {
              try {
                System.in.readAllBytes();
              } catch (java.io.IOException ended) {
                // The same as the end of the input.
              }
            });
    input.start();
    if (arguments[0].equals("dock")) {
      system.actorOf(Props.create(Dock.class), "dock");
      System.out.println("UP");
      input.join();
    } else {
      Payment.dock = "pekko://pair@127.0.0.1:" + arguments[2] + "/user/dock";
      ActorRef payment = system.actorOf(Props.create(Payment.class), "payment");
      System.out.println("UP");
      for (long id = Long.parseLong(arguments[3]); input.isAlive(); id++) {
        Thread.sleep(250);
        payment.tell(id, ActorRef.noSender());
      }
    }
    system.terminate();
    system.getWhenTerminated().toCompletableFuture().get();
    System.exit(0);
  }
}
