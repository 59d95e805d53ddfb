import java.util.concurrent.CompletionStage;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.pattern.Patterns;

/** Prices an order, reserves its goods, charges for it, and ships it. */
public final class Checkout {
  record Place(int order) {}

  record GetPrice(int order) {}

  record Price(int cents) {}

  record GetDiscount(int order) {}

  record Discount(int cents) {}

  record Reserve(int order) {}

  record Reserved(int order) {}

  record Charge(int order, int cents) {}

  record Paid(int order) {}

  record PrintLabel(int order) {}

  record Label(int order) {}

  record Ship(int order) {}

  public static final class Orders extends AbstractActor {
    private final ActorRef catalog = getContext().actorOf(Props.create(Catalog.class), "catalog");
    private final ActorRef bank = getContext().actorOf(Props.create(Bank.class), "bank");
    private final ActorRef depot = getContext().actorOf(Props.create(Depot.class), "depot");

    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Place.class, it -> place(it.order())).build();
    }

    private void place(int order) {
      CompletionStage<Price> price = Stage.ask(catalog, new GetPrice(order), Price.class);
      CompletionStage<Discount> off = Stage.ask(catalog, new GetDiscount(order), Discount.class);
      price
          .thenCombine(off, (gross, discount) -> gross.cents() - discount.cents())
          .thenCompose(
              cents -> Stage.ask(depot, new Reserve(order), Reserved.class).thenApply(it -> cents))
          .thenApply(cents -> Stage.ask(bank, new Charge(order, cents), Paid.class))
          .thenCompose(paid -> Stage.ask(depot, new PrintLabel(order), Label.class))
          .thenAccept(label -> depot.tell(new Ship(order), ActorRef.noSender()));
    }
  }

  public static final class Catalog extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(GetPrice.class, it -> answer(Stage.slowly(5, () -> new Price(900))))
          .match(GetDiscount.class, it -> answer(Stage.slowly(3, () -> new Discount(50))))
          .build();
    }

    private void answer(CompletionStage<?> result) {
      Patterns.pipe(result, getContext().getDispatcher()).to(getSender());
    }
  }

  public static final class Bank extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Charge.class, this::charge).build();
    }

    private void charge(Charge charge) {
      ActorRef payer = getSender();
      Stage.slowly(4, charge::cents)
          .thenCompose(cents -> Stage.slowly(4, () -> new Paid(charge.order())))
          .thenAccept(paid -> payer.tell(paid, ActorRef.noSender()));
    }
  }

  public static final class Depot extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Reserve.class, it -> getSender().tell(new Reserved(it.order()), getSelf()))
          .match(PrintLabel.class, this::print)
          .match(Ship.class, it -> {})
          .build();
    }

    private void print(PrintLabel request) {
      var label = Stage.slowly(60, () -> new Label(request.order()));
      Patterns.pipe(label, getContext().getDispatcher()).to(getSender());
    }
  }

  public static void main(String[] arguments) throws InterruptedException {
    ActorRef orders = ActorSystem.create("checkout").actorOf(Props.create(Orders.class), "orders");
    Stage.play(order -> orders.tell(new Place(order), ActorRef.noSender()));
  }
}
