package testapp;

import java.util.concurrent.Semaphore;
import org.apache.pekko.actor.AbstractActorWithStash;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.cluster.Cluster;
import org.apache.pekko.cluster.sharding.typed.ShardingEnvelope;
import org.apache.pekko.cluster.sharding.typed.javadsl.ClusterSharding;
import org.apache.pekko.cluster.sharding.typed.javadsl.Entity;
import org.apache.pekko.cluster.sharding.typed.javadsl.EntityTypeKey;

/** Blocks for good in a handler, and then makes a dead letter. */
public final class OwingApp {
  private static final String CLUSTER =
      """
      pekko.actor.provider = cluster
      pekko.remote.artery.canonical { hostname = "127.0.0.1", port = 0 }
      pekko.actor.default-dispatcher.fork-join-executor { parallelism-min = 4, parallelism-max = 4 }
      """;

  private static final Semaphore BLOCKED = new Semaphore(0);

  record Hello() {}

  record AllBlocked() {}

  private OwingApp() {}

  public static void main(String[] arguments) throws Exception {
    ActorSystem system = ActorSystem.create("owing", Scene.config(CLUSTER));
    sendFromFactory(system, system.actorOf(Props.create(Listener.class), "listener"));
    BLOCKED.acquire();
    system.deadLetters().tell(new AllBlocked(), ActorRef.noSender());
  }

  /** An entity's factory runs in its shard, as a continuation of the first message. */
  private static void sendFromFactory(ActorSystem system, ActorRef listener) {
    Cluster cluster = Cluster.get(system);
    cluster.join(cluster.selfAddress());
    ClusterSharding.get(Adapter.toTyped(system))
        .init(
            Entity.of(
                EntityTypeKey.create(String.class, "Dock"),
                entity -> {
                  listener.tell(new Hello(), ActorRef.noSender());
                  // This one stays in the mailbox.
                  listener.tell(new Hello(), ActorRef.noSender());
                  return Behaviors.ignore();
                }))
        .tell(new ShardingEnvelope<>("1", "wake"));
  }

  private static void block() {
    BLOCKED.release();
    new Semaphore(0).acquireUninterruptibly();
  }

  static final class Listener extends AbstractActorWithStash {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Hello.class, any -> block()).build();
    }
  }
}
