import java.util.concurrent.CompletionStage;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.pattern.Patterns;

/** Asks two carriers for their rates, and quotes the lower one with its tax. */
public final class Quotes {
  record Enquire(int parcel) {}

  record GetQuote(int parcel) {}

  record GetRate(int parcel) {}

  record Rate(int cents) {}

  record GetTax(int cents) {}

  record Tax(int cents) {}

  record Quote(int parcel, int cents) {}

  public static final class Counter extends AbstractActor {
    private final ActorRef broker = getContext().actorOf(Props.create(Broker.class), "broker");

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Enquire.class, it -> broker.tell(new GetQuote(it.parcel()), getSelf()))
          .match(Quote.class, it -> {})
          .build();
    }
  }

  public static final class Broker extends AbstractActor {
    private final ActorRef road = getContext().actorOf(Props.create(Carrier.class), "road");
    private final ActorRef rail = getContext().actorOf(Props.create(Carrier.class), "rail");
    private final ActorRef customs = getContext().actorOf(Props.create(Customs.class), "customs");

    @Override
    public Receive createReceive() {
      return receiveBuilder().match(GetQuote.class, it -> quote(it.parcel())).build();
    }

    private void quote(int parcel) {
      CompletionStage<Rate> byRoad = Stage.ask(road, new GetRate(parcel), Rate.class);
      CompletionStage<Rate> byRail = Stage.ask(rail, new GetRate(parcel), Rate.class);
      byRoad
          .thenCombine(byRail, (one, other) -> Math.min(one.cents(), other.cents()))
          .thenCompose(this::withTax)
          .thenAccept(cents -> getSender().tell(new Quote(parcel, cents), getSelf()));
    }

    private CompletionStage<Integer> withTax(int cents) {
      return Stage.ask(customs, new GetTax(cents), Tax.class).thenApply(it -> cents + it.cents());
    }
  }

  public static final class Carrier extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(GetRate.class, this::rate).build();
    }

    private void rate(GetRate question) {
      var rate = Stage.slowly(6, () -> 400 + question.parcel()).thenApply(Rate::new);
      Patterns.pipe(rate, getContext().getDispatcher()).to(getSender());
    }
  }

  public static final class Customs extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(GetTax.class, this::tax).build();
    }

    private void tax(GetTax question) {
      ActorRef asker = getSender();
      Stage.slowly(9, () -> new Tax(question.cents() / 5))
          .thenAccept(tax -> asker.tell(tax, ActorRef.noSender()));
    }
  }

  public static void main(String[] arguments) throws InterruptedException {
    ActorRef counter = ActorSystem.create("quotes").actorOf(Props.create(Counter.class), "counter");
    Stage.play(parcel -> counter.tell(new Enquire(parcel), ActorRef.noSender()));
  }
}
