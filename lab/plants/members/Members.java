import java.util.concurrent.CompletionStage;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.pattern.Patterns;

/** Changes a member's address, notes that for the auditors, and drops the cached copy. */
public final class Members {
  record Move(int member) {}

  record Find(int member) {}

  record Row(int member, int household) {}

  record Verify(int member) {}

  record Verified(int member) {}

  record Update(int member) {}

  record Updated(int member) {}

  record Note(int member) {}

  record Evict(int member) {}

  public static final class Office extends AbstractActor {
    private final ActorRef table = getContext().actorOf(Props.create(Table.class), "table");
    private final ActorRef post = getContext().actorOf(Props.create(PostCodes.class), "codes");
    private final ActorRef audit = getContext().actorOf(Props.create(Audit.class), "audit");
    private final ActorRef cache = getContext().actorOf(Props.create(Cache.class), "cache");

    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Move.class, it -> move(it.member())).build();
    }

    private void move(int member) {
      CompletionStage<Row> found = Stage.ask(table, new Find(member), Row.class);
      CompletionStage<Verified> verified = Stage.ask(post, new Verify(member), Verified.class);
      found.thenCombine(verified, (row, address) -> row).thenAccept(this::update);
    }

    private void update(Row row) {
      CompletionStage<Updated> updated = Stage.ask(table, new Update(row.member()), Updated.class);
      updated.thenRun(() -> audit.tell(new Note(row.member()), ActorRef.noSender()));
      updated.thenRun(() -> cache.tell(new Evict(row.household()), ActorRef.noSender()));
    }
  }

  public static final class Table extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Find.class, it -> answer(Stage.slowly(5, () -> rowOf(it.member()))))
          .match(Update.class, it -> answer(Stage.slowly(9, () -> new Updated(it.member()))))
          .build();
    }

    private static Row rowOf(int member) {
      return new Row(member, 100 + member / 2);
    }

    private void answer(CompletionStage<?> result) {
      Patterns.pipe(result, getContext().getDispatcher()).to(getSender());
    }
  }

  public static final class PostCodes extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Verify.class, this::verify).build();
    }

    private void verify(Verify question) {
      var verified = Stage.slowly(12, () -> new Verified(question.member()));
      Patterns.pipe(verified, getContext().getDispatcher()).to(getSender());
    }
  }

  public static final class Audit extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Note.class, it -> {}).build();
    }
  }

  public static final class Cache extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Evict.class, it -> {}).build();
    }
  }

  public static void main(String[] arguments) throws InterruptedException {
    ActorRef office = ActorSystem.create("members").actorOf(Props.create(Office.class), "office");
    Stage.play(member -> office.tell(new Move(member), ActorRef.noSender()));
  }
}
