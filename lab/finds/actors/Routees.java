import org.apache.pekko.actor.AllDeadLetters;
import org.apache.pekko.actor.typed.*;
import org.apache.pekko.actor.typed.eventstream.EventStream;
import org.apache.pekko.actor.typed.javadsl.*;
import org.apache.pekko.actor.typed.receptionist.*;

/** A relay's only worker stops. A listener hears that a job is lost, and asks for a new worker. */
public class Routees {
  public record Job(String k) {}

  public record Closed(String k) {}

  public record Replace(String k) {}

  static ActorSystem<Void> system;

  static Behavior<Job> worker(String k) {
    return Behaviors.receiveMessage(
        last -> {
          system.classicSystem().eventStream().publish(new Closed(k));
          return Behaviors.stopped();
        });
  }

  static Behavior<AllDeadLetters> listener() {
    return Behaviors.receiveMessage(
        letter -> {
          if (letter.message() instanceof Job job) {
            system.classicSystem().eventStream().publish(new Replace(job.k()));
            System.out.println("replaced " + job.k() + " " + System.currentTimeMillis());
          }
          return Behaviors.same();
        });
  }

  static <T> ActorRef<T> spawn(Behavior<T> behavior, String name) {
    return system.systemActorOf(behavior, name, Props.empty());
  }

  static Runnable sender(String relay, String k) {
    ActorRef<Job> worker = spawn(worker(k), "worker-" + k);
    if (relay.equals("direct")) {
      return () -> worker.tell(new Job(k));
    }
    ServiceKey<Job> key = ServiceKey.create(Job.class, k);
    system.receptionist().tell(Receptionist.register(key, worker));
    ActorRef<Job> group = spawn(Routers.group(key), k);
    return () -> group.tell(new Job(k));
  }

  public static void main(String[] relays) throws Exception {
    system = ActorSystem.create(Behaviors.empty(), "yard");
    ActorRef<AllDeadLetters> listener = spawn(listener(), "listener");
    system.eventStream().tell(new EventStream.Subscribe<>(AllDeadLetters.class, listener));
    for (String relay : relays) {
      for (int i = 0; i < 4; i++) {
        Runnable send = sender(relay, relay + "-" + i);
        Thread.sleep(300);
        send.run();
        Thread.sleep(300);
        send.run();
      }
    }
    System.out.println("done");
  }
}
