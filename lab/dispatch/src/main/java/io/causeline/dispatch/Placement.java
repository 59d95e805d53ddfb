package io.causeline.dispatch;

import io.causeline.workload.Kind;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.typed.ActorSystem;
import org.apache.pekko.cluster.sharding.ClusterSharding;
import org.apache.pekko.cluster.sharding.ShardRegion;
import org.apache.pekko.pattern.Patterns;

/**
 * Places shards, and learns their homes, before any flow starts. On many JVMs that takes longer
 * than the rules' deadlines allow a flow to wait.
 */
final class Placement {
  private static final int SHARDS_PER_MEMBER = 4;

  /** Each placing is written to a majority of the members, so many members get one shard each. */
  private static final int QUICKLY_PLACED_SHARDS = 200;

  private static final int BUSY_KINDS = 7;
  private static final long UNUSED_IDS_FROM = 1_000_000_000_000_000L;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final int members;

  Placement(int members) {
    this.members = members;
  }

  int shards() {
    return Math.max(members, Math.min(SHARDS_PER_MEMBER * members, QUICKLY_PLACED_SHARDS));
  }

  void placeAll(ActorSystem<?> system) {
    Arrays.stream(Kind.values())
        .filter(kind -> !kind.isNodeLocal())
        // Placing starts an idle entity, and a claim that never pays out breaks two rules.
        .filter(kind -> kind != Kind.CLAIM)
        .map(kind -> place(kind, ClusterSharding.get(system).shardRegion(kind.title())))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /**
   * Pekko deals shards out in the order asked for. Each kind begins elsewhere, or the busy actors
   * of all kinds, whose ids are the same few numbers, would share a few JVMs.
   */
  private CompletableFuture<Object> place(Kind kind, ActorRef region) {
    CompletableFuture<Object> placed = CompletableFuture.completedFuture(kind);
    int first = kind.ordinal() * Math.max(1, members / BUSY_KINDS);
    for (int i = 0; i < shards(); i++) {
      Object start = new ShardRegion.StartEntity(unusedIdIn((first + i) % shards()));
      placed = placed.thenCompose(previous -> Patterns.ask(region, start, TIMEOUT));
    }
    return placed;
  }

  private String unusedIdIn(int shard) {
    return LongStream.iterate(UNUSED_IDS_FROM, id -> id + 1)
        .mapToObj(Site::name)
        .filter(id -> Math.abs(id.hashCode() % shards()) == shard)
        .findFirst()
        .orElseThrow();
  }
}
