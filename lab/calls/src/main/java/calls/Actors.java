package calls;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.pattern.Patterns;

/** Each flow has actors of its own, so that nothing is ordered by accident. */
final class Actors {
  static final Endpoint NOBODY = CompletableFuture::completedFuture;

  record Begin(String k) {}

  record Answered(String k, ActorRef asker) {}

  record Ack(String k) {}

  record Release(String k) {}

  private final ActorSystem system;
  private final ActorRef dock;

  Actors(ActorSystem system) {
    this.system = system;
    dock = system.actorOf(Props.create(Dock.class, Dock::new));
  }

  /** A payment calls the first, acknowledges, and calls the second. */
  CompletionStage<String> pay(String key, Endpoint first, Endpoint afterwards) {
    var props = Props.create(Payment.class, () -> new Payment(first, afterwards));
    return begin(system.actorOf(props), key);
  }

  /** A shipment calls this, and releases. */
  CompletionStage<String> ship(String key, Endpoint first) {
    return begin(system.actorOf(Props.create(Shipment.class, () -> new Shipment(first)), key), key);
  }

  void release(String key) {
    dock.tell(new Release(key), ActorRef.noSender());
  }

  CompletionStage<String> after(int millis, String key) {
    return Patterns.after(Duration.ofMillis(millis), system, () -> NOBODY.call(key));
  }

  private static CompletionStage<String> begin(ActorRef actor, String key) {
    return Patterns.ask(actor, new Begin(key), Duration.ofSeconds(30)).thenApply(reply -> key);
  }

  private abstract static class Caller extends AbstractActor {
    private final Endpoint first;

    Caller(Endpoint first) {
      this.first = first;
    }

    abstract void finish(String key, ActorRef asker);

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Begin.class, begin -> call(new Answered(begin.k(), getSender())))
          .match(
              Answered.class,
              answered -> {
                finish(answered.k(), answered.asker());
                getContext().stop(getSelf());
              })
          .build();
    }

    private void call(Answered answered) {
      var answer = first.call(answered.k()).thenApply(text -> answered);
      Patterns.pipe(answer, getContext().getDispatcher()).to(getSelf());
    }
  }

  static final class Payment extends Caller {
    private final Endpoint afterwards;

    Payment(Endpoint first, Endpoint afterwards) {
      super(first);
      this.afterwards = afterwards;
    }

    @Override
    void finish(String key, ActorRef asker) {
      asker.tell(new Ack(key), getSelf());
      afterwards.call(key);
    }
  }

  final class Shipment extends Caller {
    Shipment(Endpoint first) {
      super(first);
    }

    @Override
    void finish(String key, ActorRef asker) {
      release(key);
      asker.tell(key, getSelf());
    }
  }

  static final class Dock extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().matchAny(release -> {}).build();
    }
  }
}
