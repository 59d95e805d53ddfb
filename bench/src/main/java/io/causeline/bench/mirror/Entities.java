package io.causeline.bench.mirror;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.apache.pekko.cluster.sharding.typed.javadsl.EntityRef;
import org.apache.pekko.cluster.sharding.typed.javadsl.EntityTypeKey;

/** The lasting entities of one kind that live on the other node. */
final class Entities<T> {
  private static final int ON_A_NODE = 5000;

  private final List<EntityRef<T>> all;

  Entities(ClusterNode node, EntityTypeKey<T> kind) {
    all =
        Stream.iterate(0, i -> i + 1)
            .map(i -> "station-" + i)
            .filter(id -> !node.isHome(id))
            .limit(ON_A_NODE)
            .map(id -> node.sharding.entityRefFor(kind, id))
            .toList();
  }

  EntityRef<T> any() {
    return all.get(ThreadLocalRandom.current().nextInt(all.size()));
  }
}
