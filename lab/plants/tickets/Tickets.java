import java.util.concurrent.CompletionStage;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.pattern.Patterns;

/** Holds a seat, takes the payment, and has the ticket printed and posted. */
public final class Tickets {
  record Buy(int sale) {}

  record Hold(int sale) {}

  record Held(int sale) {}

  record Pay(int sale) {}

  record Accepted(int sale) {}

  record Declined(int sale) {}

  record Issue(int sale) {}

  record Render(int sale) {}

  record Pdf(int sale) {}

  record Post(int sale) {}

  public static final class BoxOffice extends AbstractActor {
    private final ActorRef hall = getContext().actorOf(Props.create(Hall.class), "hall");
    private final ActorRef cards = getContext().actorOf(Props.create(Cards.class), "cards");
    private final ActorRef issuer = getContext().actorOf(Props.create(Issuer.class), "issuer");

    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Buy.class, it -> sell(it.sale())).build();
    }

    private void sell(int sale) {
      Stage.ask(hall, new Hold(sale), Held.class)
          .thenCompose(held -> Stage.ask(cards, new Pay(sale), Accepted.class))
          .whenComplete((accepted, failure) -> issuer.tell(new Issue(sale), ActorRef.noSender()));
    }
  }

  public static final class Hall extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Hold.class, it -> answer(Stage.slowly(5, () -> new Held(it.sale()))))
          .match(Render.class, it -> answer(Stage.slowly(9, () -> new Pdf(it.sale()))))
          .match(Post.class, it -> {})
          .build();
    }

    private void answer(CompletionStage<?> result) {
      Patterns.pipe(result, getContext().getDispatcher()).to(getSender());
    }
  }

  public static final class Cards extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Pay.class, it -> pay(it.sale(), getSender())).build();
    }

    private void pay(int sale, ActorRef payer) {
      Stage.slowly(14, () -> sale % 4 != 0)
          .thenApply(isGood -> isGood ? new Accepted(sale) : new Declined(sale))
          .thenAccept(outcome -> payer.tell(outcome, ActorRef.noSender()));
    }
  }

  public static final class Issuer extends AbstractActor {
    private final ActorRef press = getContext().actorOf(Props.create(Hall.class), "press");

    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Issue.class, it -> issue(it.sale())).build();
    }

    private void issue(int sale) {
      Stage.ask(press, new Render(sale), Pdf.class)
          .thenAccept(pdf -> press.tell(new Post(sale), ActorRef.noSender()));
    }
  }

  public static void main(String[] arguments) throws InterruptedException {
    ActorRef office = ActorSystem.create("tickets").actorOf(Props.create(BoxOffice.class), "office");
    Stage.play(sale -> office.tell(new Buy(sale), ActorRef.noSender()));
  }
}
