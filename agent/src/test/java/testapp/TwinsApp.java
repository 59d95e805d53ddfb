package testapp;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.cluster.Cluster;
import org.apache.pekko.cluster.sharding.ClusterSharding;
import org.apache.pekko.cluster.sharding.ShardRegion;
import org.apache.pekko.pattern.Patterns;

/** Starts one entity in so many shards. Then it stops the first of them, and starts one more. */
public final class TwinsApp {
  private static final BlockingQueue<ActorRef> STARTED = new LinkedBlockingQueue<>();

  private TwinsApp() {}

  public static void main(String[] arguments) {
    Scene.main(
        () -> {
          ActorSystem system =
              ActorSystem.create("hall", Scene.config("pekko.actor.provider = cluster"));
          Cluster.get(system).join(RemoteScenes.addressOf(system));
          ActorRef region =
              ClusterSharding.get(system).start("Seat", Props.create(Seat.class), new ByMessage());
          region.tell(0, ActorRef.noSender());
          ActorRef first = STARTED.take();
          int shards = Integer.parseInt(arguments[0]);
          for (int shard = 1; shard <= shards; shard++) {
            if (shard == shards) {
              Patterns.gracefulStop(first, Duration.ofMinutes(1)).toCompletableFuture().get();
            }
            region.tell(shard, ActorRef.noSender());
            STARTED.take();
          }
        });
  }

  static final class Seat extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().matchAny(any -> STARTED.add(getSelf())).build();
    }
  }

  private static final class ByMessage implements ShardRegion.MessageExtractor {
    @Override
    public String entityId(Object message) {
      return "seat";
    }

    @Override
    public Object entityMessage(Object message) {
      return message;
    }

    @Override
    public String shardId(Object message) {
      return message.toString();
    }
  }
}
