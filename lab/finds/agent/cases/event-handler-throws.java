package app;

import static app.Support.*;

import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.pekko.actor.*;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.persistence.typed.PersistenceId;
import org.apache.pekko.persistence.typed.javadsl.*;

/** An event handler throws on a bad event. Persistence applies an event before it writes it, so nothing is written. */
class Main {
  record Reserve(String k, int seats) {}
  record Reserved(String k, int seats) {}

  static class Show extends EventSourcedBehavior<Reserve, Reserved, Integer> {
    Show(String id) {
      super(PersistenceId.ofUniqueId(id));
    }

    public Integer emptyState() {
      return 10;
    }

    public CommandHandler<Reserve, Reserved, Integer> commandHandler() {
      return (free, reserve) -> Effect().persist(new Reserved(reserve.k(), reserve.seats()));
    }

    public EventHandler<Integer, Reserved> eventHandler() {
      return (free, reserved) -> {
        if (reserved.seats() > free) {
          throw new IllegalStateException("overbooked");
        }
        return free - reserved.seats();
      };
    }
  }

  public static void main(String[] args) {
    ActorSystem system = system("pekko.persistence.journal.plugin = pekko.persistence.journal.inmem");
    for (int i = 0; i < 5; i++) {
      for (String flow : List.of("good-", "buggy-")) {
        violatedIf(flow.equals("buggy-"), "written", flow + i);
        Adapter.spawn(system, new Show(flow + i), flow + i).tell(new Reserve(flow + i, flow.equals("buggy-") ? 11 : 1));
        sleep(300);
      }
    }
    sleep(3200);
    end(system);
  }
}
