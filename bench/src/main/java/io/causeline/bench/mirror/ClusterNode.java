package io.causeline.bench.mirror;

import com.typesafe.config.ConfigFactory;
import java.util.Map;
import java.util.Set;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.typed.ActorSystem;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.cluster.sharding.ShardCoordinator.AbstractShardAllocationStrategy;
import org.apache.pekko.cluster.sharding.typed.javadsl.ClusterSharding;
import org.apache.pekko.cluster.sharding.typed.javadsl.Entity;
import org.apache.pekko.cluster.sharding.typed.javadsl.EntityContext;
import org.apache.pekko.cluster.sharding.typed.javadsl.EntityTypeKey;
import org.apache.pekko.japi.function.Function;
import scala.collection.immutable.IndexedSeq;
import scala.concurrent.Future;

/**
 * One of a cluster's two nodes, with Jackson and Pekko's own dispatchers. The node with the lower
 * port has the even shards, so that every arm of a round sends the same hops over the network.
 */
final class ClusterNode {
  private static final int SHARDS = 40;
  private static final String SETTINGS =
      """
      pekko.loglevel = ERROR
      pekko.log-dead-letters = off
      pekko.coordinated-shutdown.run-by-jvm-shutdown-hook = off
      pekko.actor.provider = cluster
      pekko.remote.artery.canonical { hostname = "127.0.0.1", port = %d }
      pekko.remote.artery.advanced.outbound-message-queue-size = 100000
      pekko.actor.serialization-bindings {
        "io.causeline.bench.agent.app.Hop" = jackson-cbor
        "io.causeline.bench.mirror.Bookings$Sent" = jackson-cbor
        "io.causeline.bench.mirror.Accounts$Command" = jackson-cbor
      }
      pekko.persistence.journal.plugin = forgetful
      pekko.persistence.snapshot-store.plugin = pekko.persistence.no-snapshot-store
      forgetful.class = io.causeline.bench.mirror.ForgetfulJournal
      pekko.cluster {
        seed-nodes = ["pekko://freight@127.0.0.1:%d"]
        seed-node-timeout = 500ms
        min-nr-of-members = 2
        jmx.enabled = off
        failure-detector.acceptable-heartbeat-pause = 60s
        sharding { number-of-shards = %d, passivation.strategy = none, retry-interval = 300ms }
      }
      """;

  final ClusterSharding sharding;
  private final boolean hasEvenShards;

  ClusterNode(int port, int peerPort) {
    hasEvenShards = port < peerPort;
    String settings = SETTINGS.formatted(port, Math.min(port, peerPort), SHARDS);
    sharding =
        ClusterSharding.get(
            ActorSystem.create(
                Behaviors.empty(),
                "freight",
                ConfigFactory.parseString(settings).withFallback(ConfigFactory.load())));
  }

  /** An entity that starts on the wrong node fails, so its flow is lost and the round ends. */
  <T> void host(EntityTypeKey<T> kind, Function<EntityContext<T>, Behavior<T>> behavior) {
    Entity<T, ?> entity =
        Entity.of(
            kind,
            context -> {
              if (!isHome(context.getEntityId())) {
                throw new IllegalStateException(context.getEntityId() + " is on the wrong node");
              }
              return behavior.apply(context);
            });
    sharding.init(entity.withAllocationStrategy(new ByParity()));
  }

  boolean isHome(String entityId) {
    return (entityId.hashCode() % SHARDS % 2 == 0) == hasEvenShards;
  }

  /** It runs in the coordinator, which is on the seed node. */
  private static final class ByParity extends AbstractShardAllocationStrategy {
    @Override
    public Future<ActorRef> allocateShard(
        ActorRef requester, String shard, Map<ActorRef, IndexedSeq<String>> regions) {
      boolean even = Integer.parseInt(shard) % 2 == 0;
      return Future.successful(
          regions.keySet().stream()
              .filter(region -> region.path().address().hasLocalScope() == even)
              .findFirst()
              .orElseThrow());
    }

    @Override
    public Future<Set<String>> rebalance(
        Map<ActorRef, IndexedSeq<String>> regions, Set<String> inProgress) {
      return Future.successful(Set.of());
    }
  }
}
