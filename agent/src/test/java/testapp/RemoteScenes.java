package testapp;

import java.io.Serializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionStage;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Address;
import org.apache.pekko.actor.ExtendedActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.cluster.pubsub.DistributedPubSub;
import org.apache.pekko.cluster.pubsub.DistributedPubSubMediator;
import org.apache.pekko.cluster.sharding.ClusterSharding;
import org.apache.pekko.cluster.sharding.ShardRegion;
import org.apache.pekko.pattern.Patterns;

/** Artery, classic sharding and publish-subscribe, between two actor systems in one JVM. */
record RemoteScenes(ActorSystem left, ActorSystem right) {
  private static final Duration LONG = Duration.ofSeconds(60);

  void playAll() throws Exception {
    Scene.play("remoteTraffic", 1 + 2 * 8 * 200, this::traffic);
    Scene.play("remoteAsk", 3, this::ask);
    Scene.play("remoteDeath", 0, this::death);
    Scene.play("ownExtractor", 3, this::ownExtractor);
    Scene.play("pubSub", 0, this::pubSub);
  }

  static Address addressOf(ActorSystem system) {
    return ((ExtendedActorSystem) system).provider().getDefaultAddress();
  }

  /** The reference by which {@code from} knows an actor of {@code home}. */
  static ActorRef seenFrom(ActorSystem from, ActorSystem home, ActorRef actor) {
    String path = actor.path().toSerializationFormatWithAddress(addressOf(home));
    return ((ExtendedActorSystem) from).provider().resolveActorRef(path);
  }

  /** Watches share the pool of envelopes with ordinary messages, which fill all the lanes. */
  private void traffic() {
    List<ActorRef> echoes = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      echoes.add(seenFrom(left, right, Doer.echo(right, "echo" + i)));
    }
    ActorRef sink = Doer.sink(left, "sink");
    Doer.once(
        left,
        "source",
        (got, context) -> {
          for (int round = 0; round < 200; round++) {
            for (ActorRef echo : echoes) {
              context.watch(echo);
              echo.tell(got.then("question"), sink);
              context.unwatch(echo);
            }
          }
        });
  }

  private void ask() {
    ActorRef echo = Doer.echo(right, "echo");
    String path = echo.path().toStringWithAddress(addressOf(right));
    Doer.once(
        left,
        "asker",
        (got, context) -> {
          CompletionStage<?> unused =
              Patterns.ask(context.actorSelection(path), got.then("question"), LONG)
                  .thenAccept(reply -> Scene.reply(got.actor(), reply));
        });
  }

  private void death() throws InterruptedException {
    ActorRef mortal =
        Doer.spawn(right, "mortal", (got, context) -> context.stop(context.getSelf()));
    ActorRef remote = seenFrom(left, right, mortal);
    Doer.once(
        left,
        "watcher",
        (got, context) -> {
          if (got.is("go")) {
            Note stop = got.then("stop");
            context.watchWith(remote, new Got(mortal.path().name(), stop).then("died"));
            // A watch that arrives after the death is answered by dead letters instead.
            context
                .getSystem()
                .scheduler()
                .scheduleOnce(
                    Duration.ofSeconds(1),
                    remote,
                    stop,
                    context.getDispatcher(),
                    context.getSelf());
          }
        });
    Scene.await(3);
  }

  /** The application's own envelope, which only its extractor can open. */
  record Addressed(String entity, Note note) implements Serializable {}

  private void ownExtractor() {
    // Its own type would have this class load sharding, which some runs lack.
    Object extractor =
        new ShardRegion.HashCodeMessageExtractor(4) {
          @Override
          public String entityId(Object message) {
            return message instanceof Addressed addressed ? addressed.entity() : null;
          }

          @Override
          public Object entityMessage(Object message) {
            return ((Addressed) message).note();
          }
        };
    Props entity = Doer.props((got, context) -> {});
    ClusterSharding.get(right).start("Crate", entity, (ShardRegion.MessageExtractor) extractor);
    ActorRef region =
        ClusterSharding.get(left).start("Crate", entity, (ShardRegion.MessageExtractor) extractor);
    Doer.once(
        left,
        "source",
        (got, context) -> {
          Doer.tell(region, new Addressed(Scene.named("1"), got.then("first")));
          Doer.tell(region, new Addressed(Scene.named("2"), got.then("second")));
        });
  }

  private void pubSub() throws Exception {
    ActorRef mediator = DistributedPubSub.get(left).mediator();
    Doer.tell(
        DistributedPubSub.get(right).mediator(),
        new DistributedPubSubMediator.Subscribe("news", Doer.sink(right, "reader")));
    Object count = DistributedPubSubMediator.getCountInstance();
    while (Patterns.ask(mediator, count, LONG).toCompletableFuture().get().equals(0)) {
      Thread.sleep(20);
    }
    Doer.once(
        left,
        "source",
        (got, context) ->
            Doer.tell(mediator, new DistributedPubSubMediator.Publish("news", got.then("news"))));
    Scene.await(2);
  }
}
