package app;

import static app.Kit.*;

import java.io.Serializable;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.pekko.Done;
import org.apache.pekko.actor.typed.*;
import org.apache.pekko.actor.typed.delivery.*;
import org.apache.pekko.actor.typed.javadsl.*;
import org.apache.pekko.actor.typed.receptionist.ServiceKey;

/**
 * Work pulling, with a worker on each of two members. One ends before it confirms, so the other gets its jobs again.
 * The workers are ordered by nothing. The control sends the jobs straight to them.
 */
public class Main {
  record Submit(String k) {}
  record Job(String k) implements Serializable {}
  record Stored(String k) {}
  record Finished(String k) {}

  static final ServiceKey<ConsumerController.Command<Job>> KEY = ServiceKey.create(ConsumerController.serviceKeyClass(), "workers");
  static final Map<String, List<Integer>> stored = new ConcurrentHashMap<>();
  static final List<ActorRef<ConsumerController.Delivery<Job>>> workers = new CopyOnWriteArrayList<>();
  static final Set<String> finished = ConcurrentHashMap.newKeySet();

  static class Worker {
    static Behavior<ConsumerController.Delivery<Job>> create(int number, ActorRef<Object> out) {
      return Behaviors.setup(context -> {
        if (!CONTROL) context.spawn(ConsumerController.create(KEY), "controller").tell(new ConsumerController.Start<>(context.getSelf()));
        return Behaviors.receiveMessage(delivery -> {
          String k = delivery.message().k();
          List<Integer> by = stored.computeIfAbsent(k, it -> new CopyOnWriteArrayList<>());
          by.add(number);
          out.tell(new Stored(k));
          if (CONTROL) return Behaviors.same();
          if (k.startsWith("fatal") && by.size() == 1) return Behaviors.stopped();
          delivery.confirmTo().tell(ConsumerController.confirmed());
          return Behaviors.same();
        });
      });
    }
  }

  static class Teller {
    static Behavior<Object> create(ActorRef<Object> out) {
      return Behaviors.withStash(100, stash -> Behaviors.setup(context -> {
        Deque<WorkPullingProducerController.RequestNext<Job>> demand = new ArrayDeque<>();
        return Behaviors.receiveMessage(message -> {
          if (message instanceof WorkPullingProducerController.RequestNext next) {
            demand.add(next);
            return stash.unstashAll(Behaviors.same());
          } else if (message instanceof Finished done) {
            finished.add(done.k());
            out.tell(done);
          } else if (CONTROL) {
            String k = ((Submit) message).k();
            workers.get(k.hashCode() & 1).tell(new ConsumerController.Delivery<>(new Job(k), null, "teller", 1));
          } else if (demand.isEmpty()) {
            stash.stash(message);
          } else {
            String k = ((Submit) message).k();
            context.ask(Done.class, demand.poll().askNextTo(), Duration.ofSeconds(20),
                (ActorRef<Done> to) -> new WorkPullingProducerController.MessageWithConfirmation<>(new Job(k), to), (done, failure) -> new Finished(k));
          }
          return Behaviors.same();
        });
      }));
    }
  }

  public static void main(String[] args) {
    var systems = List.of(member(0, ""), member(1, ""));
    for (var system : systems) {
      workers.add(Adapter.spawn(system, Worker.create(workers.size(), Adapter.toTyped(sink(system))), "worker"));
    }
    var home = systems.get(0);
    ActorRef<Object> teller = Adapter.spawn(home, Teller.create(Adapter.toTyped(sink(home))), "teller");
    if (!CONTROL) {
      Adapter.spawn(home, WorkPullingProducerController.create(Job.class, "teller", KEY, Optional.empty()), "controller")
          .tell(new WorkPullingProducerController.Start<>(teller.narrow()));
    }
    sleep(3000);
    List<String> keys = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      keys.add((i == 12 ? "fatal-" : "plain-") + i);
      teller.tell(new Submit(keys.get(i)));
      sleep(i % 5 == 0 ? 100 : 0);
    }
    until(() -> stored.size() == keys.size() && (CONTROL || finished.size() == keys.size()));
    sleep(6000);
    for (String k : keys) {
      violatedIf(false, "stored", k);
      violatedIf(false, "asked-for", k);
      violatedIf(false, "was-sent", k);
      violatedIf(false, "causes-no-other", k);
      violatedIf(false, "finished-when-stored", k);
      violatedIf(false, "finished-for-its-job", k);
      violatedIf(stored.get(k).size() > 1, "stored-once", k);
    }
    end(systems.get(1), home);
  }
}
