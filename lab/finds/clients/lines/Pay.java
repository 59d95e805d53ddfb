import java.util.concurrent.CompletableFuture;
import org.apache.pekko.actor.*;

/** Takes 500 orders a second. Each 250th gets its receipt from another line, before it is paid. */
public class Pay {
  public record Order(int id) {}

  public record Debit(int id) {}

  public record Paid(int id) {}

  public record Receipt(int id) {}

  public static class Till extends AbstractActor {
    final ActorRef bank = context().actorOf(Props.create(Bank.class, Bank::new));
    final ActorRef buyer = context().actorOf(Props.empty());

    static boolean isHasty(int id) {
      return id % 250 == 249;
    }

    public Receive createReceive() {
      return receiveBuilder().match(Order.class, this::take).match(Paid.class, this::end).build();
    }

    void take(Order order) {
      bank.tell(new Debit(order.id()), self()); // fork
      if (isHasty(order.id())) {
        var receipt = CompletableFuture.supplyAsync(() -> new Receipt(order.id()));
        receipt.thenAccept(it -> buyer.tell(it, null)); // trigger
      }
    }

    void end(Paid paid) {
      if (!isHasty(paid.id())) {
        buyer.tell(new Receipt(paid.id()), self());
      }
    }
  }

  public static class Bank extends AbstractActor {
    public Receive createReceive() {
      return receiveBuilder().match(Debit.class, this::debit).build();
    }

    void debit(Debit debit) {
      sender().tell(new Paid(debit.id()), self()); // match
    }
  }

  public static void main(String[] arguments) throws Exception {
    var system = ActorSystem.create("pay", com.typesafe.config.ConfigFactory.defaultReference());
    ActorRef till = system.actorOf(Props.create(Till.class, Till::new));
    for (int id = 0; id < 7500; id++) {
      till.tell(new Order(id), null);
      Thread.sleep(2);
    }
    Thread.sleep(500);
    system.terminate();
  }
}
