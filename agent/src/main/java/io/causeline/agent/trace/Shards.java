package io.causeline.agent.trace;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells the monitors which shards live here, for the entity types whose shard they can work out
 * from an id. An application's own function could send any id anywhere.
 */
public final class Shards {
  private static final int UNKNOWN = 0;

  private static final List<String> BY_HASH =
      List.of(
          "cluster.sharding.typed.HashCodeMessageExtractor",
          "cluster.sharding.typed.HashCodeNoEnvelopeMessageExtractor");

  private static final Map<String, Integer> COUNT_BY_KIND = new ConcurrentHashMap<>();

  /** By the shard's actor, which has no equality of its own. */
  private static final Map<Object, Runnable> STOPS = new ConcurrentHashMap<>();

  private Shards() {}

  public static void initialized(Object typeKey, Object extractor) {
    int count = isByHash(extractor) ? (Integer) Reflect.call(extractor, "numberOfShards") : UNKNOWN;
    COUNT_BY_KIND.merge(
        (String) Reflect.call(typeKey, "name"),
        count,
        (one, other) -> one.equals(other) ? one : UNKNOWN);
  }

  private static boolean isByHash(Object extractor) {
    try {
      Class<?> owner = extractor.getClass().getMethod("shardId", String.class).getDeclaringClass();
      return BY_HASH.contains(Framework.nameOf(owner));
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(e);
    }
  }

  public static void started(Object shard) {
    Object path = Reflect.call(shard, "self", "path");
    String name = (String) Reflect.call(path, "name");
    String kind =
        URLDecoder.decode((String) Reflect.call(path, "parent", "name"), StandardCharsets.UTF_8);
    int count = COUNT_BY_KIND.getOrDefault(kind, UNKNOWN);
    if (count > 0 && name.matches("[0-9]{1,9}")) {
      STOPS.put(shard, Node.recorder().shardStarts(kind, count, Integer.parseInt(name)));
    }
  }

  public static void stopped(Object shard) {
    Runnable stop = STOPS.remove(shard);
    if (stop != null) {
      stop.run();
    }
  }
}
