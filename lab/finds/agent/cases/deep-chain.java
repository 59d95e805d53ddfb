package app;

import static app.Support.*;

import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.pekko.actor.*;

/**
 * An import pages through a file, one message to itself for each page. Small imports run five times a
 * second throughout, and one has 20,000 pages. A buggy import reports under a name that nobody asked for.
 */
class Main {
  record Import(String k, int pages) {}
  record Page(String k, int left) {}
  record Imported(String k) {}

  static class Importer extends AbstractActor {
    public Receive createReceive() {
      return receiveBuilder()
          .match(Import.class, job -> getSelf().forward(new Page(job.k().replace("asked", "buggy"), job.pages()), getContext()))
          .match(Page.class, page -> {
            if (page.left() > 0) {
              getSelf().forward(new Page(page.k(), page.left() - 1), getContext());
            } else {
              getSender().tell(new Imported(page.k()), getSelf());
            }
          })
          .build();
    }
  }

  public static void main(String[] args) {
    ActorSystem system = system("");
    ActorRef client = sink(system);
    Props importer = Props.create(Importer.class, Importer::new);
    for (int i = 0; i < 100; i++) {
      violatedIf(false, "requested", "small-" + i);
      system.actorOf(importer).tell(new Import("small-" + i, 3), client);
      if (i % 10 == 5) {
        violatedIf(true, "requested", "buggy-" + i);
        system.actorOf(importer).tell(new Import("asked-" + i, 3), client);
      } else if (i == 20) {
        violatedIf(false, "requested", "large");
        system.actorOf(importer).tell(new Import("large", 20_000), client);
      }
      sleep(200);
    }
    end(system);
  }
}
