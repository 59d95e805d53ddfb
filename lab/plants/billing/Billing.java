import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.pattern.Patterns;

/** Adds up an invoice and debits it once, though the gateway is sometimes slow. */
public final class Billing {
  record Bill(int invoice) {}

  record GetUsage(int invoice) {}

  record Usage(int units) {}

  record Debit(int invoice, int cents) {}

  record Debited(int invoice) {}

  record File(int invoice) {}

  public static final class Biller extends AbstractActor {
    private final ActorRef meter = getContext().actorOf(Props.create(Meter.class), "meter");
    private final ActorRef gateway = getContext().actorOf(Props.create(Gateway.class), "gateway");
    private final ActorRef books = getContext().actorOf(Props.create(Books.class), "books");

    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Bill.class, it -> bill(it.invoice())).build();
    }

    private void bill(int invoice) {
      Stage.ask(meter, new GetUsage(invoice), Usage.class)
          .thenCompose(usage -> Stage.slowly(2, () -> 7 * usage.units()))
          .thenCompose(cents -> debit(new Debit(invoice, cents)))
          .thenAccept(done -> books.tell(new File(invoice), ActorRef.noSender()));
    }

    private CompletionStage<Debited> debit(Debit debit) {
      return Stage.ask(gateway, debit, Debited.class)
          .toCompletableFuture()
          .orTimeout(150, TimeUnit.MILLISECONDS)
          .exceptionallyCompose(slow -> Stage.ask(gateway, debit, Debited.class));
    }
  }

  public static final class Meter extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(GetUsage.class, it -> read()).build();
    }

    private void read() {
      var usage = Stage.slowly(4, () -> 40).thenCombine(Stage.slowly(2, () -> 2), Integer::sum);
      Patterns.pipe(usage.thenApply(Usage::new), getContext().getDispatcher()).to(getSender());
    }
  }

  public static final class Gateway extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Debit.class, it -> debit(it.invoice())).build();
    }

    private void debit(int invoice) {
      var done = Stage.slowly(invoice % 4 == 0 ? 300 : 5, () -> new Debited(invoice));
      Patterns.pipe(done, getContext().getDispatcher()).to(getSender());
    }
  }

  public static final class Books extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(File.class, it -> {}).build();
    }
  }

  public static void main(String[] arguments) throws InterruptedException {
    ActorRef biller = ActorSystem.create("billing").actorOf(Props.create(Biller.class), "biller");
    Stage.play(invoice -> biller.tell(new Bill(invoice), ActorRef.noSender()));
  }
}
