import java.util.concurrent.CompletionStage;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.pattern.Patterns;

/** Changes a document under a lease: takes it, loads, merges, saves, and gives it back. */
public final class Leases {
  record Edit(int page) {}

  record Acquire(int page) {}

  record Granted(int page) {}

  record Load(int page) {}

  record Text(int page) {}

  record Save(int page) {}

  record Saved(int page) {}

  record GiveBack(int page) {}

  record Free(int page) {}

  public static final class Editor extends AbstractActor {
    private final ActorRef locks = getContext().actorOf(Props.create(Locks.class), "locks");
    private final ActorRef pages = getContext().actorOf(Props.create(Pages.class), "pages");

    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Edit.class, it -> edit(it.page())).build();
    }

    private void edit(int page) {
      Stage.ask(locks, new Acquire(page), Granted.class).thenCompose(granted -> change(page));
    }

    private CompletionStage<Free> change(int page) {
      return Stage.ask(pages, new Load(page), Text.class)
          .thenCompose(text -> Stage.slowly(15, () -> text))
          .thenCompose(merged -> Stage.ask(pages, new Save(page), Saved.class))
          .thenCombine(Stage.ask(locks, new GiveBack(page), Free.class), (saved, free) -> free);
    }
  }

  public static final class Locks extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Acquire.class, it -> answer(Stage.slowly(4, () -> new Granted(it.page()))))
          .match(GiveBack.class, it -> answer(Stage.slowly(4, () -> new Free(it.page()))))
          .build();
    }

    private void answer(CompletionStage<?> result) {
      Patterns.pipe(result, getContext().getDispatcher()).to(getSender());
    }
  }

  public static final class Pages extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Load.class, it -> answer(Stage.slowly(7, () -> new Text(it.page()))))
          .match(Save.class, it -> answer(Stage.slowly(11, () -> new Saved(it.page()))))
          .build();
    }

    private void answer(CompletionStage<?> result) {
      Patterns.pipe(result, getContext().getDispatcher()).to(getSender());
    }
  }

  public static void main(String[] arguments) throws InterruptedException {
    ActorRef editor = ActorSystem.create("leases").actorOf(Props.create(Editor.class), "editor");
    Stage.play(page -> editor.tell(new Edit(page), ActorRef.noSender()));
  }
}
