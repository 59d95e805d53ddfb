package testapp;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.pattern.Patterns;
import org.apache.pekko.routing.BalancingPool;
import org.apache.pekko.routing.Broadcast;
import org.apache.pekko.routing.ConsistentHashingPool;
import org.apache.pekko.routing.ConsistentHashingRouter.ConsistentHashableEnvelope;
import org.apache.pekko.routing.RoundRobinPool;
import org.apache.pekko.routing.ScatterGatherFirstCompletedPool;
import org.apache.pekko.routing.TailChoppingPool;
import org.apache.pekko.stream.javadsl.Sink;
import org.apache.pekko.stream.javadsl.Source;

/** Classic sends: dispatchers, mailboxes, routers, selections, dead letters and streams. */
record DeliveryScenes(ActorSystem system) {
  private static final Duration LONG = Duration.ofSeconds(60);

  void playAll() throws Exception {
    Scene.play("sharedObject", 200, this::sharedObject);
    Scene.play("nestedThrow", 3, this::nestedThrow);
    Scene.play("dispatchers", 1 + 6 * 2 * 50, this::dispatchers);
    Scene.play("rebuilt", 2, this::rebuilt);
    Scene.play("routers", 1 + 2 + 2 + 2, this::routers);
    Scene.play("askingRouters", 1 + 2 + 2, this::askingRouters);
    Scene.play("selection", 4, this::selection);
    Scene.play("deadLetters", 0, this::deadLetters);
    Scene.play("stream", 10_001, this::stream);
  }

  /** One message object from 100 senders. */
  private void sharedObject() {
    Note shared = Note.root("shared");
    Map<ActorRef, Got> sentIn = new ConcurrentHashMap<>();
    Props receiver = Props.create(SharedReceiver.class, sentIn).withDispatcher("one-thread");
    ActorRef target = system.actorOf(receiver, Scene.named("receiver"));
    for (int i = 0; i < 100; i++) {
      Doer.once(
          system,
          "sender" + i,
          (got, context) -> {
            sentIn.put(context.getSelf(), got);
            target.tell(shared, context.getSelf());
          });
    }
  }

  static final class SharedReceiver extends AbstractActor {
    private final Map<ActorRef, Got> sentIn;

    SharedReceiver(Map<ActorRef, Got> sentIn) {
      this.sentIn = sentIn;
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(
              Note.class,
              note -> {
                Got cause = sentIn.get(getSender());
                Scene.step(getSelf().path().name(), note.causedBy(cause.name(), cause.actor()));
              })
          .build();
    }
  }

  private void nestedThrow() {
    ActorRef sink = Doer.sink(system, "sink");
    Props inner =
        Doer.props(
            (got, context) -> {
              throw new IllegalStateException("as planned");
            });
    Doer.once(
        system,
        "outer",
        (got, context) -> {
          ActorRef nested =
              context.actorOf(inner.withDispatcher("calling-thread"), Scene.named("inner"));
          Doer.tell(nested, got.then("throw"));
          Doer.tell(sink, got.then("after"));
        });
  }

  private void dispatchers() {
    ActorRef sink = Doer.sink(system, "sink");
    Props worker = Doer.props((got, context) -> Doer.tell(sink, got.then("done")));
    List<ActorRef> workers = new ArrayList<>();
    workers.add(system.actorOf(worker, Scene.named("forkJoin")));
    for (String name : List.of("pinned", "affinity")) {
      workers.add(system.actorOf(worker.withDispatcher(name), Scene.named(name)));
    }
    for (String name : List.of("bounded", "priority")) {
      workers.add(system.actorOf(worker.withMailbox(name), Scene.named(name)));
    }
    workers.add(system.actorOf(new BalancingPool(2).props(worker), Scene.named("balancing")));
    Doer.once(
        system,
        "source",
        (got, context) -> {
          for (int i = 0; i < 50; i++) {
            workers.forEach(target -> Doer.tell(target, got.then("work")));
          }
        });
  }

  private void rebuilt() {
    Props props = Doer.props((got, context) -> {}).withMailbox("rebuilding");
    ActorRef target = system.actorOf(props, Scene.named("durable"));
    Doer.once(
        system,
        "source",
        (got, context) -> Doer.tell(target, got.then("x").causedBy("unknown", "")));
  }

  private void routers() {
    Props routee = Doer.props((got, context) -> {});
    Doer.once(
        system,
        "source",
        (got, context) -> {
          // Top-level routers are still starting when these reach them.
          ActorRef pool = system.actorOf(new RoundRobinPool(2).props(routee));
          Doer.tell(pool, got.then("one"));
          Doer.tell(pool, got.then("two"));
          Doer.tell(pool, new Broadcast(got.then("all")));
          ActorRef hashing = context.actorOf(new ConsistentHashingPool(2).props(routee));
          Doer.tell(hashing, new ConsistentHashableEnvelope(got.then("hashed"), 1));
          Doer.tell(hashing, new ConsistentHashableEnvelope(got.then("hashed"), 2));
        });
  }

  /** These routers ask their routees, from a timer in one case, and pipe the first reply on. */
  private void askingRouters() {
    ActorRef sink = Doer.sink(system, "sink");
    Props echo = Doer.props(Doer::answer);
    ActorRef scatter = system.actorOf(new ScatterGatherFirstCompletedPool(1, LONG).props(echo));
    ActorRef chopping = system.actorOf(new TailChoppingPool(1, LONG, LONG).props(echo));
    Doer.once(
        system,
        "source",
        (got, context) -> {
          scatter.tell(got.then("scatter"), sink);
          chopping.tell(got.then("chop"), sink);
        });
  }

  private void selection() {
    Doer.sink(system, "target1");
    Doer.sink(system, "target2");
    String targets = "/user/" + Scene.named("target");
    Doer.once(
        system,
        "source",
        (got, context) -> {
          context.actorSelection(targets + "1").tell(got.then("one"), context.getSelf());
          context.actorSelection(targets + "*").tell(got.then("all"), context.getSelf());
        });
  }

  private void deadLetters() throws Exception {
    ActorRef dead = Doer.sink(system, "dead");
    Patterns.gracefulStop(dead, LONG).toCompletableFuture().get();
    CountDownLatch release = new CountDownLatch(1);
    Props blocked = Doer.props((got, context) -> release.await()).withMailbox("tiny");
    ActorRef full = system.actorOf(blocked, Scene.named("full"));
    Doer.tell(full, Note.root("block"));
    Scene.await(1);
    Doer.once(
        system,
        "source",
        (got, context) -> {
          Doer.tell(dead, got.then("toStopped"));
          context.actorSelection("/user/nobody").tell(got.then("toNobody"), context.getSelf());
          Doer.tell(system.deadLetters(), got.then("toOffice"));
          Doer.tell(full, got.then("fits"));
          Doer.tell(full, got.then("overflows"));
          release.countDown();
        });
    Scene.await(2);
  }

  /** Parallel asks, unthrottled. What causes a stream's sends is unknown, and must say so. */
  private void stream() {
    ActorRef echo = Doer.echo(system, "echo");
    Doer.once(
        system,
        "source",
        (got, context) ->
            Source.range(1, 10_000)
                .async()
                .mapAsync(
                    8,
                    i ->
                        Patterns.ask(
                            echo,
                            got.then("element")
                                .causedBy(Dialect.FOLLOWS_RANGE ? got.name() : "unknown", ""),
                            LONG))
                .runWith(Sink.ignore(), system));
  }
}
