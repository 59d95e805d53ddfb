package app;

import static app.Support.*;

import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.pekko.actor.*;
import org.apache.pekko.persistence.*;

/** A ledger trims its journal once a snapshot is saved. Some ledgers' state cannot be serialized. */
class Main {
  record Compact(String k) {}

  static final Set<String> saved = ConcurrentHashMap.newKeySet();
  static final Set<String> failed = ConcurrentHashMap.newKeySet();

  static class Ledger extends AbstractPersistentActor {
    public String persistenceId() {
      return getSelf().path().name();
    }

    public Receive createReceiveRecover() {
      return receiveBuilder().matchAny(event -> {}).build();
    }

    public Receive createReceive() {
      return receiveBuilder()
          .match(Compact.class, c -> persist("mark", e -> saveSnapshot(c.k().startsWith("good") ? "state" : new Object())))
          .match(SaveSnapshotSuccess.class, s -> {
            saved.add(persistenceId());
            deleteMessages(s.metadata().sequenceNr());
          })
          .match(SaveSnapshotFailure.class, f -> failed.add(persistenceId()))
          .match(DeleteMessagesSuccess.class, d -> {})
          .build();
    }
  }

  public static void main(String[] args) {
    ActorSystem system = system("""
        pekko.persistence.journal.plugin = pekko.persistence.journal.inmem
        pekko.persistence.snapshot-store.plugin = pekko.persistence.snapshot-store.local
        pekko.persistence.snapshot-store.local.dir = "%s"
        """.formatted(Main.class.getProtectionDomain().getCodeSource().getLocation().getPath() + "snapshots"));
    for (String k : List.of("good-1", "good-2", "good-3", "broken-1", "broken-2")) {
      boolean broken = k.startsWith("broken");
      violatedIf(broken, "snapshot-saved", k);
      violatedIf(broken, "no-snapshot-failure", k);
      system.actorOf(Props.create(Ledger.class, Ledger::new), k).tell(new Compact(k), ActorRef.noSender());
      until(() -> (broken ? failed : saved).contains(k));
    }
    sleep(3200);
    end(system);
  }
}
