package app;

import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.javadsl.ActorContext;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.actor.typed.javadsl.Behaviors;

record Capture(String k, ActorRef replyTo) {}

record Ack(String k) {}

/** Its set-up and its handlers are all written here. */
final class Payment {
  static Behavior<Capture> start(ActorContext<Capture> context) {
    return Behaviors.receive(Capture.class)
        .onMessage(
            Capture.class,
            capture -> {
              capture.replyTo().tell(new Ack(capture.k()), null);
              return Behaviors.same();
            })
        .build();
  }

  static Behavior<Capture> create() {
    return Behaviors.setup(Payment::start);
  }
}

final class Main {
  public static void main(String[] arguments) {
    boolean control = "1".equals(System.getenv("CONTROL"));
    ActorSystem system = Support.system("");
    for (int i = 1; i <= 10; i++) {
      String k = "order/" + i;
      Support.violatedIf(false, "answered", k);
      Support.violatedIf(true, "unanswered", k);
      Behavior<Capture> payment = control ? Payment.create() : Behaviors.setup(Payment::start);
      Adapter.spawnAnonymous(system, payment).tell(new Capture(k, Support.sink(system)));
    }
    Support.sleep(7000);
    Support.end(system);
  }
}
