package io.causeline.agent.kafka;

import io.causeline.agent.kafka.KafkaWrite.Placement;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.fetched.KafkaCodes;
import io.causeline.agent.trace.services.Library;
import io.causeline.wire.WriteOutcome;
import org.jspecify.annotations.Nullable;

/** A broker's answer to one batch, while the producer's I/O thread handles it. */
public final class KafkaAnswer {
  private static final ThreadLocal<@Nullable KafkaAnswer> CURRENT = new ThreadLocal<>();

  private final Object clientsMetadata;
  private final long cluster;
  private final Object batch;
  private boolean retried = true;
  private boolean hasPlacedRecord;

  private KafkaAnswer(Object clientsMetadata, Object batch) {
    this.clientsMetadata = clientsMetadata;
    cluster = KafkaCodes.cluster(clientsMetadata);
    this.batch = batch;
  }

  public static void begin(Object metadata, Object batch) {
    if (Library.KAFKA.isUnderstood()) {
      CURRENT.set(new KafkaAnswer(metadata, batch));
    }
  }

  public static void end() {
    CURRENT.set(null);
  }

  /** An earlier attempt may have left a copy, and a repeated one is told another timestamp. */
  public static void noteRetries(int retries) {
    KafkaAnswer answer = CURRENT.get();
    if (answer != null) {
      answer.retried = retries > 0;
    }
  }

  /**
   * Records where a record went, and enters its callback.
   *
   * @param metadata null if the send has failed, which may be after the broker has stored it
   */
  public static @Nullable KafkaWrite complete(Holder callback, @Nullable Object metadata) {
    if (!(callback.causelineHeld() instanceof KafkaWrite write)) {
      return null;
    }
    callback.causelineHold(null);
    KafkaAnswer answer = CURRENT.get();
    Placement placement =
        answer == null || metadata == null
            ? Placement.UNKNOWN
            : answer.placement(write.topic, metadata, timestampIn(metadata));
    KafkaWrite.place(write, placement);
    if (answer != null
        && metadata != null
        && placement.outcome() == WriteOutcome.AT_LEAST_ONCE
        && timestampIn(metadata) != write.timestamp) {
      // A broker answers a duplicate with one timestamp, even if its records have kept their own.
      KafkaWrite.place(write, answer.placement(write.topic, metadata, write.timestamp));
    }
    if (write.transaction != null && metadata != null) {
      if (answer == null) {
        write.transaction.stored(write.topic, Placement.UNKNOWN);
      } else if (!answer.hasPlacedRecord) {
        answer.hasPlacedRecord = true;
        write.transaction.stored(write.topic, answer.commitOf(placement));
      }
    }
    write.beginCallback();
    return write;
  }

  private Placement commitOf(Placement first) {
    return new Placement(
        KafkaCodes.commitPosition(first.position()),
        KafkaCodes.producer(batch),
        0,
        0,
        first.outcome());
  }

  private static long timestampIn(Object metadata) {
    return (Long) Reflect.call(metadata, "timestamp");
  }

  private Placement placement(String topic, Object metadata, long timestamp) {
    int partition = (Integer) Reflect.call(metadata, "partition");
    long position =
        KafkaCodes.position(cluster, topic, partition, (Long) Reflect.call(metadata, "offset"));
    long producer = KafkaCodes.producer(batch);
    long topicId = KafkaCodes.topicId(clientsMetadata, topic, producer);
    if (position == 0 || !KafkaCodes.isDistinct(producer, topicId)) {
      return Placement.UNKNOWN;
    }
    long proof =
        KafkaCodes.proof(
            timestamp,
            (Integer) Reflect.call(metadata, "serializedKeySize"),
            (Integer) Reflect.call(metadata, "serializedValueSize"));
    return new Placement(
        position,
        proof,
        producer,
        topicId,
        retried ? WriteOutcome.AT_LEAST_ONCE : WriteOutcome.ONCE);
  }
}
