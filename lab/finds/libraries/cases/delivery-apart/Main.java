package app;

import static app.Kit.*;

import java.io.Serializable;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.pekko.actor.typed.*;
import org.apache.pekko.actor.typed.javadsl.*;
import org.apache.pekko.cluster.sharding.typed.javadsl.*;
import org.apache.pekko.actor.typed.delivery.ConsumerController;
import org.apache.pekko.cluster.sharding.typed.ShardingEnvelope;
import org.apache.pekko.cluster.sharding.typed.delivery.*;

/**
 * Reliable delivery to sharded entities. One stops between its effect and its confirmation, and one forgets to confirm.
 * The control sends the same entries by plain sharding, on one member.
 */
public class Main {
  record Acked(String k) {}
  record Entry(String k, String side) implements Serializable {}
  record Submit(String ledger, String k, String side) {}
  record Posted(String k, String side) {}

  @SuppressWarnings("unchecked")
  static final EntityTypeKey<ConsumerController.Delivery<Entry>> PLAIN = EntityTypeKey.create((Class<ConsumerController.Delivery<Entry>>) (Class<?>) ConsumerController.Delivery.class, "Ledger");
  static final Map<String, Integer> posted = new ConcurrentHashMap<>();

  static class Ledger {
    static Behavior<ConsumerController.Delivery<Entry>> create(ActorRef<ConsumerController.Start<Entry>> controller, ActorRef<Object> out) {
      return Behaviors.setup(context -> {
        if (!CONTROL) controller.tell(new ConsumerController.Start<>(context.getSelf()));
        return Behaviors.receiveMessage(delivery -> {
          String k = delivery.message().k();
          if (delivery.message().side().equals("b")) sleep(120);
          out.tell(new Posted(k, delivery.message().side()));
          int times = posted.merge(k, 1, Integer::sum);
          if (k.startsWith("stopping") && k.endsWith("-1") && times == 1) return Behaviors.stopped();
          if (!CONTROL && !(k.startsWith("forgetful") && k.endsWith("-1"))) delivery.confirmTo().tell(ConsumerController.confirmed());
          return Behaviors.same();
        });
      });
    }
  }

  static class Teller extends AbstractBehavior<Object> {
    ShardingProducerController.RequestNext<Entry> demand;
    final Deque<Submit> waiting = new ArrayDeque<>();

    Teller(ActorContext<Object> context) { super(context); }

    public Receive<Object> createReceive() {
      return newReceiveBuilder()
          .onMessage(ShardingProducerController.RequestNext.class, next -> { demand = next; return send(); })
          .onMessage(Submit.class, submit -> { waiting.add(submit); return send(); })
          .onMessage(Acked.class, a -> this)
          .build();
    }

    Behavior<Object> send() {
      while (demand != null && !waiting.isEmpty()) {
        Submit submit = waiting.poll();
        Entry entry = new Entry(submit.k(), submit.side());
        if (CONTROL) ClusterSharding.get(getContext().getSystem()).entityRefFor(PLAIN, submit.ledger()).tell(new ConsumerController.Delivery<>(entry, null, "teller", 1));
        else if (submit.side().equals("a")) { var ask = demand.askNextTo(); getContext().ask(org.apache.pekko.Done.class, (ActorRef) ask, java.time.Duration.ofSeconds(20), replyTo -> new ShardingProducerController.MessageWithConfirmation<>(submit.ledger(), entry, (ActorRef) replyTo), (done, failure) -> new Acked(submit.k())); }
        else demand.sendNextTo().tell(new ShardingEnvelope<>(submit.ledger(), entry));
      }
      return this;
    }
  }

  public static void main(String[] args) {
    String settings = "pekko.cluster.sharding { number-of-shards = 4, retry-interval = 200ms }\npekko.reliable-delivery.sharding.producer-controller.resend-first-unconfirmed-idle-timeout = 600ms";
    var systems = CONTROL ? List.of(member(0, settings)) : List.of(member(0, settings), member(1, settings));
    EntityTypeKey<ConsumerController.SequencedMessage<Entry>> type = EntityTypeKey.create(ShardingConsumerController.entityTypeKeyClass(), CONTROL ? "Unused" : "Ledger");
    ActorRef<ShardingEnvelope<ConsumerController.SequencedMessage<Entry>>> region = null;
    for (var system : systems) {
      ActorRef<Object> out = Adapter.toTyped(sink(system));
      if (CONTROL) ClusterSharding.get(Adapter.toTyped(system)).init(Entity.of(PLAIN, entity -> Ledger.create(null, out)));
      region = ClusterSharding.get(Adapter.toTyped(system)).init(Entity.of(type, entity -> ShardingConsumerController.create(start -> Ledger.create(start, out))));
    }
    sleep(1500);
    var system = systems.get(systems.size() - 1);
    var controller = Adapter.spawn(system, ShardingProducerController.create(Entry.class, "teller", region, Optional.empty()), "controller");
    ActorRef<Object> teller = Adapter.spawn(system, Behaviors.setup(Teller::new), "teller");
    controller.tell(new ShardingProducerController.Start<>(teller.narrow()));
    sleep(500);
    for (int i = 0; i < 8; i++) {
      String k = "flow-" + i;
      teller.tell(new Submit("two" + i, k, "b"));
      teller.tell(new Submit("one" + i, k, "a"));
      teller.tell(new Submit("one" + i, k, "c"));
      violatedIf(true, "apart", k); violatedIf(false, "in-order", k); violatedIf(false, "own-cause", k);
      sleep(700);
    }
    sleep(1000);
    end(system, systems.get(0));
  }
}
