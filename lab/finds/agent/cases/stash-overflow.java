package app;

import static app.Support.*;

import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.pekko.actor.*;
import org.apache.pekko.persistence.*;

/** Commands flood a persistent actor during a write, and its stash overflows, under each strategy. */
class Main {
  record Add(String k) {}
  record Added(String k) {}
  record Busy() {}

  static final Set<String> handled = ConcurrentHashMap.newKeySet();
  static final Set<String> dead = ConcurrentHashMap.newKeySet();

  static class Counter extends AbstractPersistentActor {
    public String persistenceId() {
      return getSelf().path().name();
    }

    public StashOverflowStrategy internalStashOverflowStrategy() {
      return switch (persistenceId()) {
        case "discard" -> DiscardToDeadLetterStrategy.getInstance();
        default -> ThrowOverflowExceptionStrategy.getInstance();
      };
    }

    public Receive createReceiveRecover() {
      return receiveBuilder().matchAny(event -> {}).build();
    }

    public Receive createReceive() {
      return receiveBuilder()
          .matchEquals("ready?", m -> getSender().tell("yes", getSelf()))
          .match(Add.class, add -> {
            handled.add(add.k());
            sleep(30);
            persist(new Added(add.k()), event -> {});
          })
          .build();
    }
  }

  static class Undertaker extends AbstractActor {
    public Receive createReceive() {
      return receiveBuilder()
          .match(DeadLetter.class, letter -> {
            if (letter.message() instanceof Add add) {
              dead.add(add.k());
            }
          })
          .build();
    }
  }

  public static void main(String[] args) {
    ActorSystem system = system("""
        pekko.persistence.journal.plugin = pekko.persistence.journal.inmem
        pekko.actor.default-mailbox.stash-capacity = 4
        """);
    system.eventStream().subscribe(system.actorOf(Props.create(Undertaker.class, Undertaker::new)), DeadLetter.class);
    List<String> keys = new ArrayList<>();
    for (String name : List.of("paced", "discard", "throw")) {
      ActorRef counter = system.actorOf(Props.create(Counter.class, Counter::new), name);
      ask(counter, "ready?");
      for (int i = 0; i < 10; i++) {
        keys.add(name + "-" + i);
        counter.tell(new Add(name + "-" + i), ActorRef.noSender());
        if (name.equals("paced")) {
          sleep(100);
        }
      }
    }
    sleep(3500);
    note(handled.size() + " of 30 commands reached the handler, and " + dead.size() + " were dead letters");
    for (String k : keys) {
      violatedIf(!handled.contains(k), "handled", k);
      violatedIf(!handled.contains(k), "written", k);
      violatedIf(dead.contains(k), "no-dead-letter", k);
    }
    end(system);
  }
}
