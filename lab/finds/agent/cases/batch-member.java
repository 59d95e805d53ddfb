package app;

import static app.Support.*;

import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.pekko.actor.*;

/** A batcher gathers items into batches of three. The buggy one drops the item that fills a batch. */
class Main {
  record Item(String k) {}
  record Batch(List<String> items) {}

  static class Batcher extends AbstractActor {
    final ActorRef store = sink(getContext().getSystem());
    final List<String> items = new ArrayList<>();

    public Receive createReceive() {
      return receiveBuilder()
          .match(Item.class, item -> {
            items.add(item.k());
            if (items.size() == 3) {
              store.tell(new Batch(List.copyOf(items.subList(0, item.k().startsWith("buggy") ? 2 : 3))), getSelf());
              items.clear();
            }
          })
          .build();
    }
  }

  public static void main(String[] args) {
    ActorSystem system = system("");
    for (String flow : List.of("fixed-", "buggy-")) {
      ActorRef batcher = system.actorOf(Props.create(Batcher.class, Batcher::new));
      for (int i = 0; i < 9; i++) {
        violatedIf(flow.equals("buggy-") && i % 3 == 2, "batched", flow + i);
        batcher.tell(new Item(flow + i), ActorRef.noSender());
      }
    }
    sleep(2500);
    end(system);
  }
}
