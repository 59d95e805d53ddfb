import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;

/** Makes a batch of three items for each line of input. One is dropped, and the store loses one. */
public class Batches {
  record Item(String id) {}

  record Flush() {}

  record Batch(List<String> items) {}

  record Stored(String id) {}

  static class Batcher extends AbstractActor {
    final ActorRef store = getContext().actorOf(Props.create(Store.class, Store::new));
    final List<String> items = new ArrayList<>();

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Item.class, item -> items.add(item.id()))
          .match(Flush.class, flush -> flush())
          .match(Stored.class, stored -> System.out.println("stored " + stored.id()))
          .build();
    }

    void flush() {
      items.removeIf(id -> id.startsWith("dropped"));
      store.tell(new Batch(List.copyOf(items)), getSelf());
      items.clear();
    }
  }

  static class Store extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Batch.class, this::store).build();
    }

    void store(Batch batch) {
      batch.items().stream()
          .filter(id -> !id.startsWith("lost"))
          .forEach(id -> getSender().tell(new Stored(id), getSelf()));
    }
  }

  public static void main(String[] args) {
    ActorRef batcher = ActorSystem.create().actorOf(Props.create(Batcher.class, Batcher::new));
    System.out.println("ready");
    for (var input = new Scanner(System.in); input.hasNextLine(); ) {
      String round = input.nextLine();
      for (String fate : List.of("dropped", "lost", "kept")) {
        batcher.tell(new Item(fate + "-" + round), ActorRef.noSender());
      }
      batcher.tell(new Flush(), ActorRef.noSender());
    }
  }
}
