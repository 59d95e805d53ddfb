package io.causeline.agent.hooks;

import static io.causeline.agent.trace.services.Library.KAFKA;

import io.causeline.agent.trace.Frame;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.services.Element;
import io.causeline.agent.trace.services.Handed;
import io.causeline.agent.trace.services.KafkaAnswer;
import io.causeline.agent.trace.services.KafkaPoll;
import io.causeline.agent.trace.services.KafkaSend;
import io.causeline.agent.trace.services.KafkaTransaction;
import io.causeline.agent.weave.Advice.AllArguments;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import java.util.Iterator;
import java.util.List;
import java.util.RandomAccess;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's client, and the framework's connector. The hooks on public methods find every write and
 * read. Those on private ones only add the positions, without which the order is unknown.
 */
public final class KafkaHooks {
  private static final String PRODUCING = "org.apache.kafka.clients.producer.";
  private static final String CONSUMING = "org.apache.kafka.clients.consumer.";
  private static final String UTILITIES = "org.apache.kafka.common.utils.";
  private static final String PRODUCER = PRODUCING + "KafkaProducer";
  private static final String BATCH = PRODUCING + "internals.ProducerBatch";
  private static final String CONSUMER = CONSUMING + "KafkaConsumer";
  private static final String SHARE_CONSUMER = CONSUMING + "KafkaShareConsumer";
  private static final String RECORD = CONSUMING + "ConsumerRecord";
  private static final String FETCHED = CONSUMING + "internals.CompletedFetch";
  private static final String OLD_FETCHED = CONSUMING + "internals.Fetcher$CompletedFetch";

  private KafkaHooks() {}

  @Hook(
      in = {UTILITIES + "AppInfoParser", UTILITIES + "internals.AppInfoParser"},
      method = "getVersion",
      library = KAFKA)
  public static final class Version {
    /** Each new client asks for it. */
    @OnMethodExit
    public static void exit(@Return String version) {
      KAFKA.checkVersion(version);
    }
  }

  @Hook(in = PRODUCER, method = "send", arity = 2)
  public static final class Produce {
    @OnMethodEnter
    public static @Nullable KafkaSend enter(
        @This Holder producer,
        @Argument(0) @Nullable Object record,
        @Argument(1) @Nullable Object callback) {
      return record == null
          ? null
          : KafkaSend.begin(producer, (String) Reflect.call(record, "topic"), callback != null);
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable KafkaSend send, @Return @Nullable Object future) {
      if (send != null) {
        send.end(future);
      }
    }
  }

  /** The caller holds the lock without which the I/O thread cannot take the batch. */
  @Hook(in = BATCH, method = "tryAppend", arity = 6, library = KAFKA)
  public static final class Append {
    @OnMethodExit
    public static void exit(
        @Argument(4) @Nullable Object callback,
        @FieldValue("recordCount") int records,
        @Return @Nullable Object future) {
      if (future != null && callback instanceof Holder holder) {
        KafkaSend.appended(holder, records == 1);
      }
    }
  }

  @Hook(in = PRODUCING + "internals.Sender", method = "completeBatch", arity = 2, library = KAFKA)
  public static final class Answer {
    @OnMethodEnter
    public static void enter(@FieldValue("metadata") Object metadata, @Argument(0) Object batch) {
      KafkaAnswer.begin(metadata, batch);
    }

    @OnMethodExit(onThrow = true)
    public static void exit() {
      KafkaAnswer.end();
    }
  }

  @Hook(in = BATCH, method = "completeFutureAndFireCallbacks", library = KAFKA)
  public static final class CountRetries {
    @OnMethodEnter
    public static void enter(@FieldValue("attempts") AtomicInteger retries) {
      KafkaAnswer.noteRetries(retries.get());
    }
  }

  @Hook(
      in = {PRODUCER + "$AppendCallbacks", PRODUCER + "$InterceptorCallback"},
      method = "onCompletion",
      library = KAFKA)
  public static final class Acknowledge extends Leaves {
    @OnMethodEnter
    public static @Nullable Frame enter(
        @This Holder callback,
        @Argument(0) @Nullable Object metadata,
        @Argument(1) @Nullable Object failure) {
      return KafkaAnswer.complete(callback, failure == null ? metadata : null);
    }
  }

  @Hook(in = PRODUCER, method = "beginTransaction", library = KAFKA)
  public static final class BeginTransaction {
    @OnMethodExit
    public static void exit(@This Holder producer) {
      producer.causelineHold(new KafkaTransaction());
    }
  }

  @Hook(in = PRODUCER, method = "commitTransaction", library = KAFKA)
  public static final class Commit {
    @OnMethodEnter
    public static void enter(@This Holder producer) {
      if (producer.causelineHeld() instanceof KafkaTransaction transaction) {
        producer.causelineHold(null);
        transaction.commit();
      }
    }
  }

  @Hook(
      in = {CONSUMER, SHARE_CONSUMER},
      method = "poll",
      arity = 1)
  public static final class Consume {
    @OnMethodEnter
    public static void enter() {
      KafkaPoll.begin();
    }

    @OnMethodExit(onThrow = true)
    public static void exit() {
      KafkaPoll.end();
    }
  }

  /** Each release has it in one of the first three. */
  @Hook(
      in = {
        CONSUMING + "internals.Fetcher",
        CONSUMING + "internals.AbstractFetch",
        CONSUMING + "internals.FetchCollector",
        CONSUMING + "internals.ShareFetchCollector"
      },
      method = {"fetchRecords", "collect"},
      optional = true,
      library = KAFKA)
  public static final class Fetch {
    @OnMethodEnter
    public static void enter(@FieldValue("metadata") Object metadata) {
      KafkaPoll.fetch(metadata);
    }

    @OnMethodExit(onThrow = true)
    public static void exit() {
      KafkaPoll.fetch(null);
    }
  }

  /** Only a consumer that waits for commits asks this. */
  @Hook(
      in = {FETCHED, OLD_FETCHED},
      method = "isBatchAborted",
      library = KAFKA)
  public static final class CheckCommit {
    @OnMethodEnter
    public static void enter(@This Holder fetched, @Argument(0) Object batch) {
      fetched.causelineHold(batch);
    }
  }

  @Hook(
      in = {FETCHED, OLD_FETCHED},
      method = "nextFetchedRecord",
      library = KAFKA)
  public static final class NextRecord {
    @OnMethodExit
    public static void exit(
        @This Holder fetched, @FieldValue("currentBatch") @Nullable Object batch) {
      if (fetched.causelineHeld() != null) {
        KafkaPoll.takeFrom(fetched.causelineHeld() == batch ? batch : null);
      }
    }
  }

  /** Each release has it in one of the first two. The raw record is its last argument. */
  @Hook(
      in = {CONSUMING + "internals.Fetcher", FETCHED, CONSUMING + "internals.ShareCompletedFetch"},
      method = "parseRecord",
      optional = true,
      library = KAFKA)
  public static final class ParseRecord {
    @OnMethodEnter
    public static void enter(@AllArguments Object[] arguments) {
      KafkaPoll.parse(arguments[arguments.length - 1]);
    }
  }

  @Hook(in = RECORD, method = Hook.CONSTRUCTOR)
  public static final class MakeRecord {
    @OnMethodExit
    public static void exit(
        @This Holder record,
        @FieldValue("topic") String topic,
        @FieldValue("partition") int partition,
        @FieldValue("offset") long offset,
        @FieldValue("timestamp") long timestamp,
        @FieldValue("timestampType") @Nullable Enum<?> clock) {
      boolean byBroker = clock != null && clock.name().equals("LOG_APPEND_TIME");
      KafkaPoll.made(record, topic, partition, offset, timestamp, byBroker);
    }
  }

  @Hook(in = RECORD + "s$ConcatenatedIterable", method = "iterator", optional = true)
  public static final class Iterate {
    @OnMethodExit(replacesResult = true)
    public static Iterator<?> exit(@Return Iterator<?> records) {
      return new Handed.OneByOne(records);
    }
  }

  @Hook(in = RECORD + "s", method = "records", arity = 1, first = "TopicPartition")
  public static final class ListPartition {
    @OnMethodExit(replacesResult = true)
    public static List<?> exit(@Return List<?> records) {
      return records instanceof RandomAccess ? new Handed.ByIndex(records) : records;
    }
  }

  @Hook(
      in = RECORD,
      method = {"key", "value", "headers"})
  public static final class LookAtRecord {
    @OnMethodEnter
    public static void enter(@This Holder record) {
      Element.lookAt(record);
    }
  }

  /** Each of the connector's sources calls one of these for the record that it is about to push. */
  @Hook(
      in = {
        "kafka.internal.PlainMessageBuilder",
        "kafka.internal.CommittableMessageBuilder",
        "kafka.internal.OffsetContextBuilder",
        "kafka.internal.TransactionalMessageBuilder",
        "kafka.internal.TransactionalOffsetContextBuilder"
      },
      method = "createMessage",
      library = KAFKA)
  public static final class Emit {
    @OnMethodEnter
    public static void enter(@Argument(0) Object record) {
      Element.emit(record);
    }
  }
}
