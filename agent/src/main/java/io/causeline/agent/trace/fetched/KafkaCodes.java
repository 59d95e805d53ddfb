package io.causeline.agent.trace.fetched;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Reflect;
import io.causeline.wire.Keys;
import java.util.Map;
import java.util.stream.Stream;

/** The codes on which a producer and a consumer agree, though no stamp passes between them. */
public final class KafkaCodes {
  private static final long NO_PRODUCER = Keys.code(-1) | 1;

  /** Clients before 3.1 keep no ids of topics. */
  private static final ClassFacts<Boolean> HAS_TOPIC_IDS =
      ClassFacts.from(
          type -> Stream.of(type.getMethods()).anyMatch(it -> it.getName().equals("topicIds")));

  private KafkaCodes() {}

  /** A code of the cluster that a client's metadata describes, or 0 if it has no id. */
  public static long cluster(Object metadata) {
    Object id =
        Reflect.callNullable(Reflect.call(metadata, "fetch", "clusterResource"), "clusterId");
    return id == null ? 0 : Keys.code(id) | 1;
  }

  /** 0 if the cluster or the offset is unknown. */
  public static long position(long cluster, String topic, int partition, long offset) {
    if (cluster == 0 || offset < 0) {
      return 0;
    }
    long log = Keys.combine(Keys.combine(cluster, Keys.code(topic)), Keys.code(partition));
    return Keys.combine(log, Keys.code(offset)) | 1;
  }

  /**
   * Whether a record can be told from another that had its position, timestamp and sizes before its
   * topic was made anew. If not, its position proves nothing.
   */
  public static boolean isDistinct(long producer, long topicId) {
    return producer != NO_PRODUCER || topicId != 0;
  }

  /** Tells apart two records at one position, as after their topic was made anew. */
  public static long proof(long timestamp, int keyBytes, int valueBytes) {
    long sizes = Keys.combine(Keys.code(keyBytes), Keys.code(valueBytes));
    return Keys.combine(sizes, Keys.code(timestamp)) | 1;
  }

  /** The position of a transaction's commit, for the batch that begins at this one. */
  public static long commitPosition(long first) {
    return first == 0 ? 0 : Keys.code(first) | 1;
  }

  /**
   * A code of who wrote a batch, which is also the proof of its commit. Producers without
   * idempotence share one. A producer's batch has the same method as a consumer's.
   */
  public static long producer(Object batch) {
    return Keys.code(Reflect.call(batch, "producerId")) | 1;
  }

  /**
   * A code of a topic's id, for the records of a {@link #producer} without idempotence; otherwise
   * 0. A client's id can be out of date, which leaves a link unsure. Other producers are spared
   * that.
   */
  public static long topicId(Object metadata, String topic, long producer) {
    Object id =
        producer == NO_PRODUCER && HAS_TOPIC_IDS.get(metadata.getClass())
            ? ((Map<?, ?>) Reflect.call(metadata, "topicIds")).get(topic)
            : null;
    if (id == null) {
      return 0;
    }
    long high = Keys.code(Reflect.callLong(id, "getMostSignificantBits"));
    return Keys.combine(high, Reflect.callLong(id, "getLeastSignificantBits")) | 1;
  }
}
