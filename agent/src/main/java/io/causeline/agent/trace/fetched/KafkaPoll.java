package io.causeline.agent.trace.fetched;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.services.Library;
import io.causeline.recorder.Read;
import io.causeline.wire.Transport;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A thread's call of a consumer's {@code poll}, which gives each record that it makes a position.
 */
public final class KafkaPoll {
  private static final ThreadLocal<@Nullable KafkaPoll> CURRENT = new ThreadLocal<>();

  /** A listener, a deserializer or an interceptor may poll another consumer. */
  private final @Nullable KafkaPoll outer = CURRENT.get();

  /** Null once the call has returned. Its records keep this object. */
  private @Nullable Thread thread = Thread.currentThread();

  /** The records that an interceptor has looked into, and has not acted on so far. */
  private @Nullable Set<Element> lookedAt;

  private boolean fetched;

  /** The topic of the last record that came from a broker. */
  private @Nullable String fetchedTopic;

  private boolean hasSeveralTopics;

  /** 0 unless the client is making records from a broker's answer. An interceptor's have none. */
  private long cluster;

  private @Nullable Object metadata;

  /** The batch in hand, if the consumer has waited for its transaction, and that commit. */
  private @Nullable Object batch;

  private @Nullable Element commit;

  /** That of the record that is being made, or 0. */
  private long proof;

  /** That of the batch in hand, or 0. */
  private long producer;

  private KafkaPoll() {}

  public static KafkaPoll begin() {
    KafkaPoll poll = new KafkaPoll();
    CURRENT.set(poll);
    return poll;
  }

  /** Ends the call, which has returned these records, or has thrown. */
  public void end(@Nullable Object records) {
    CURRENT.set(outer);
    thread = null;
    lookedAt = null;
    batch = null;
    if (!fetched && records != null && (Integer) Reflect.call(records, "count") > 0) {
      Library.KAFKA.hookIsSilent("Fetch");
    }
  }

  /** Whether the running code is inside this call, which has then handed nothing over yet. */
  public boolean isRunningHere() {
    return thread == Thread.currentThread();
  }

  /** Notes that an interceptor looks into a record. That is a read only if it goes on to act. */
  public void noteLook(Element element, Frame frame) {
    if (lookedAt == null) {
      frame.beforeNextRecord(() -> readLookedAt(frame));
      lookedAt = new LinkedHashSet<>();
    }
    lookedAt.add(element);
  }

  private void readLookedAt(Frame frame) {
    Set<Element> elements = lookedAt;
    lookedAt = null;
    if (elements != null) {
      elements.forEach(element -> element.readIn(frame, false));
    }
  }

  /** Notes that the client begins on the records of one partition, or with null, has ended. */
  public static void fetch(@Nullable Object metadata) {
    KafkaPoll poll = CURRENT.get();
    if (poll != null) {
      poll.fetched = true;
      poll.batch = null;
      poll.producer = 0;
      poll.metadata = metadata;
      poll.cluster =
          metadata == null || !Library.KAFKA.isUnderstood() ? 0 : KafkaCodes.cluster(metadata);
    }
  }

  /**
   * Notes the batch of the next record.
   *
   * @param awaited whether the consumer has waited for that batch's transaction
   */
  public static void takeFrom(@Nullable Object batch, boolean awaited) {
    KafkaPoll poll = CURRENT.get();
    if (poll == null) {
      return;
    }
    poll.producer = batch == null ? 0 : KafkaCodes.producer(batch);
    Object committed = awaited ? batch : null;
    if (poll.batch != committed) {
      poll.batch = committed;
      poll.commit = null;
    }
  }

  /** Notes a record as the broker gave it. A deserializer may then use its buffers up. */
  public static @Nullable KafkaPoll parse(Object raw) {
    KafkaPoll poll = CURRENT.get();
    if (poll != null && poll.cluster != 0) {
      poll.proof =
          KafkaCodes.proof(
              (Long) Reflect.call(raw, "timestamp"),
              (Integer) Reflect.call(raw, "keySize"),
              (Integer) Reflect.call(raw, "valueSize"));
    }
    return poll;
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
    }
    Element element = poll.elementAt(topic, partition, offset, byBroker ? timestamp : 0);
    poll.proof = 0;
    element.poll = poll;
    record.causelineHold(element);
  }

  /** The record that is being made, with the time of its write, or 0. */
  public Element elementAt(String topic, int partition, long offset, long writtenAt) {
    long position = KafkaCodes.position(cluster, topic, partition, offset);
    String source = sourceOf(topic);
    long topicId = metadata == null ? 0 : KafkaCodes.topicId(metadata, topic, producer);
    if (position == 0 || metadata == null || !KafkaCodes.isDistinct(producer, topicId)) {
      Read unplaced = new Read(Transport.KAFKA, source, 0, 0, partition, offset, 0, 0, 0, 0);
      return new Element(unplaced, writtenAt, null);
    }
    Read read =
        new Read(
            Transport.KAFKA, source, position, proof, partition, offset, 0, 0, producer, topicId);
    return new Element(read, writtenAt, commitOf(topic, partition));
  }

  /** The topic that a new record comes from, or null. An interceptor's copy may name another. */
  private @Nullable String sourceOf(String named) {
    if (cluster != 0) {
      hasSeveralTopics |= fetchedTopic != null && !fetchedTopic.equals(named);
      fetchedTopic = named;
      return named;
    }
    return fetchedTopic == null ? named : hasSeveralTopics ? null : fetchedTopic;
  }

  private @Nullable Element commitOf(String topic, int partition) {
    if (batch == null) {
      return null;
    } else if (commit == null && (Boolean) Reflect.call(batch, "isTransactional")) {
      long first = (Long) Reflect.call(batch, "baseOffset");
      long at = KafkaCodes.commitPosition(KafkaCodes.position(cluster, topic, partition, first));
      long proof = KafkaCodes.producer(batch);
      commit =
          new Element(
              new Read(Transport.KAFKA, topic, at, proof, partition, first, 0, 0, 0, 0), 0, null);
    }
    return commit;
  }
}
