import java.util.concurrent.CompletionStage;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.pattern.Patterns;

/** Gives each job a writer of its own, and feeds it a heading, rows and a footer. */
public final class Export {
  record Start(int job) {}

  record Query(int job) {}

  record Rows(int job) {}

  record Sum(int job) {}

  record Totals(int job) {}

  record Write(int job, String part) {}

  record Written() {}

  record Close() {}

  public static final class Exporter extends AbstractActor {
    private final ActorRef store = getContext().actorOf(Props.create(Store.class), "store");

    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Start.class, it -> export(it.job())).build();
    }

    private void export(int job) {
      ActorRef writer = getContext().actorOf(Props.create(Writer.class), "job-" + job);
      CompletionStage<Written> body =
          Stage.ask(writer, new Write(job, "heading"), Written.class)
              .thenCompose(written -> Stage.ask(store, new Query(job), Rows.class))
              .thenCompose(rows -> Stage.ask(writer, new Write(job, "rows"), Written.class));
      body.thenCompose(written -> Stage.ask(store, new Sum(job), Totals.class))
          .thenCompose(totals -> Stage.ask(writer, new Write(job, "footer"), Written.class));
      body.whenComplete((written, failure) -> writer.tell(new Close(), ActorRef.noSender()));
    }
  }

  public static final class Store extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Query.class, it -> answer(Stage.slowly(8, () -> new Rows(it.job()))))
          .match(Sum.class, it -> answer(Stage.slowly(30, () -> new Totals(it.job()))))
          .build();
    }

    private void answer(CompletionStage<?> result) {
      Patterns.pipe(result, getContext().getDispatcher()).to(getSender());
    }
  }

  public static final class Writer extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Write.class, it -> flush())
          .match(Close.class, it -> getContext().stop(getSelf()))
          .build();
    }

    private void flush() {
      Patterns.pipe(Stage.slowly(2, Written::new), getContext().getDispatcher()).to(getSender());
    }
  }

  public static void main(String[] arguments) throws InterruptedException {
    ActorRef exporter = ActorSystem.create("export").actorOf(Props.create(Exporter.class), "jobs");
    Stage.play(job -> exporter.tell(new Start(job), ActorRef.noSender()));
  }
}
