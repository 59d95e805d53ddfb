package io.causeline.agent.trace.services;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Reflect;
import io.causeline.recorder.Read;
import io.causeline.wire.Transport;
import org.jspecify.annotations.Nullable;

/**
 * A thread's call of a consumer's {@code poll}, which gives each record that it makes a position.
 */
public final class KafkaPoll {
  private static final ThreadLocal<@Nullable KafkaPoll> CURRENT = new ThreadLocal<>();

  private boolean fetched;

  /** 0 unless the client is making records from a broker's answer. An interceptor's have none. */
  private long cluster;

  /** The batch in hand, if the consumer has waited for its transaction, and that commit. */
  private @Nullable Object batch;

  private @Nullable Element commit;

  /** That of the record that is being made, or 0. */
  private long proof;

  private KafkaPoll() {}

  public static void begin() {
    CURRENT.set(new KafkaPoll());
  }

  public static void end() {
    CURRENT.set(null);
  }

  /** Notes that the client begins on the records of one partition, or with null, has ended. */
  public static void fetch(@Nullable Object metadata) {
    KafkaPoll poll = CURRENT.get();
    if (poll != null) {
      poll.fetched = true;
      poll.batch = null;
      poll.cluster =
          metadata == null || !Library.KAFKA.isUnderstood() ? 0 : KafkaCodes.cluster(metadata);
    }
  }

  /** Notes the batch of the next record, for a consumer that reads only what is committed. */
  public static void takeFrom(@Nullable Object batch) {
    KafkaPoll poll = CURRENT.get();
    if (poll != null && poll.batch != batch) {
      poll.batch = batch;
      poll.commit = null;
    }
  }

  /** Notes a record as the broker gave it. A deserializer may then use its buffers up. */
  public static void parse(Object raw) {
    KafkaPoll poll = CURRENT.get();
    if (poll != null && poll.cluster != 0) {
      poll.proof =
          KafkaCodes.proof(
              (Long) Reflect.call(raw, "timestamp"),
              (Integer) Reflect.call(raw, "keySize"),
              (Integer) Reflect.call(raw, "valueSize"));
    }
  }

  /**
   * Notes a new record. One that is made outside a poll has crossed nothing.
   *
   * @param byBroker whether the timestamp is the broker's. An application's may be any time
   */
  public static void made(
      Holder record, String topic, int partition, long offset, long timestamp, boolean byBroker) {
    KafkaPoll poll = CURRENT.get();
    if (poll == null || record.causelineHeld() != null) {
      return;
    } else if (!poll.fetched) {
      Library.KAFKA.hookIsSilent("Fetch");
    }
    long position = KafkaCodes.position(poll.cluster, topic, partition, offset);
    long proof = position == 0 ? 0 : poll.proof;
    poll.proof = 0;
    Read read = new Read(Transport.KAFKA, topic, position, proof, partition, offset, 0, 0);
    Element commit = position == 0 ? null : poll.commitOf(topic, partition);
    record.causelineHold(new Element(read, byBroker ? timestamp : 0, commit));
  }

  private @Nullable Element commitOf(String topic, int partition) {
    if (batch == null) {
      return null;
    } else if (commit == null && (Boolean) Reflect.call(batch, "isTransactional")) {
      long first = (Long) Reflect.call(batch, "baseOffset");
      long at = KafkaCodes.commitPosition(KafkaCodes.position(cluster, topic, partition, first));
      long proof = KafkaCodes.commitProof(batch);
      commit =
          new Element(new Read(Transport.KAFKA, topic, at, proof, partition, first, 0, 0), 0, null);
    }
    return commit;
  }
}
