package app;

import static app.Kit.*;

import java.io.Serializable;
import java.util.*;
import org.apache.pekko.actor.typed.*;
import org.apache.pekko.actor.typed.javadsl.*;
import org.apache.pekko.persistence.typed.PersistenceId;
import org.apache.pekko.persistence.typed.javadsl.*;

/**
 * One write of three events has one callback, which publishes. Some orders publish from the command handler instead, and some take a snapshot first.
 * In the control all publish from the command handler.
 */
public class Main {
  record Place(String k) {}
  record Opened(String k) implements Serializable {}
  record Priced(String k) implements Serializable {}
  record Closed(String k) implements Serializable {}
  record Publish(String k) {}

  static boolean isEarly(String k) { return CONTROL || k.startsWith("early"); }

  static class Order extends EventSourcedBehavior<Place, Serializable, String> {
    final ActorRef<Object> out;

    Order(String k, ActorRef<Object> out) {
      super(PersistenceId.ofUniqueId(k));
      this.out = out;
    }

    public String emptyState() { return ""; }

    public boolean shouldSnapshot(String state, Serializable event, long number) { return persistenceId().id().startsWith("snapshot"); }

    public CommandHandler<Place, Serializable, String> commandHandler() {
      return (state, place) -> {
        String k = place.k();
        if (isEarly(k)) out.tell(new Publish(k));
        return Effect().persist(List.<Serializable>of(new Opened(k), new Priced(k), new Closed(k))).thenRun(() -> { if (!isEarly(k)) out.tell(new Publish(k)); });
      };
    }

    public EventHandler<String, Serializable> eventHandler() { return (state, event) -> state; }
  }

  public static void main(String[] args) {
    var system = system("""
        pekko.actor.allow-java-serialization = on
        pekko.persistence.journal.plugin = pekko.persistence.journal.inmem
        pekko.persistence.snapshot-store { plugin = pekko.persistence.snapshot-store.local, local.dir = "%s" }
        """.formatted(System.getProperty("work")));
    ActorRef<Object> out = Adapter.toTyped(sink(system));
    sleep(3000);
    for (int i = 0; i < 5; i++) {
      for (String flow : List.of("plain-", "early-", "snapshot-")) {
        String k = flow + i;
        Adapter.spawn(system, new Order(k, out), k).tell(new Place(k));
        for (String rule : List.of("first-publishes", "middle-reaches", "last-is-the-cause")) violatedIf(isEarly(k), rule, k);
        violatedIf(!isEarly(k), "never-publishes", k);
        violatedIf(false, "none-causes-another", k);
        sleep(100);
      }
    }
    sleep(3500);
    end(system);
  }
}
