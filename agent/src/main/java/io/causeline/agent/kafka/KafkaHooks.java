package io.causeline.agent.kafka;

import static io.causeline.agent.trace.services.Library.KAFKA;

import io.causeline.agent.kafka.KafkaProducerState.Callbacks;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.fetched.Element;
import io.causeline.agent.trace.fetched.KafkaPoll;
import io.causeline.agent.trace.fetched.QueuedValues;
import io.causeline.agent.trace.streams.FetchedElements;
import io.causeline.agent.trace.streams.StreamPart;
import io.causeline.agent.trace.streams.StreamStage;
import io.causeline.agent.weave.Advice.AllArguments;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Advice.Thrown;
import io.causeline.agent.weave.Hook;
import java.util.List;
import java.util.RandomAccess;
import java.util.concurrent.ExecutionException;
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

  /** It gets its state before two threads can race to give it one. */
  @Hook(in = PRODUCER, method = Hook.CONSTRUCTOR, library = KAFKA)
  public static final class MakeProducer {
    @OnMethodExit
    public static void exit(@This Holder producer) {
      KafkaProducerState.of(producer);
    }
  }

  @Hook(in = PRODUCER, method = "send", arity = 2)
  public static final class Produce {
    @OnMethodEnter
    public static @Nullable KafkaSend enter(
        @This Holder producer, @Argument(0) @Nullable Object record) {
      return record == null ? null : KafkaSend.begin(producer, record);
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
        @Argument(0) long timestamp,
        @Argument(4) @Nullable Object callback,
        @FieldValue("topicPartition") Object partition,
        @Return @Nullable Object future) {
      if (future instanceof Holder result && callback instanceof Holder holder) {
        KafkaSend.appended((String) Reflect.call(partition, "topic"), timestamp, holder, result);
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
  public static final class Acknowledge {
    @OnMethodEnter
    public static @Nullable KafkaWrite enter(
        @This Holder callback,
        @Argument(0) @Nullable Object metadata,
        @Argument(1) @Nullable Object failure) {
      return KafkaAnswer.complete(callback, failure == null ? metadata : null);
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable KafkaWrite write) {
      if (write != null) {
        write.endCallback();
      }
    }
  }

  @Hook(in = PRODUCING + "internals.FutureRecordMetadata", method = "get", library = KAFKA)
  public static final class AwaitSend {
    @OnMethodExit(onThrow = true)
    public static void exit(@This Holder future, @Thrown @Nullable Throwable thrown) {
      if ((thrown == null || thrown instanceof ExecutionException)
          && future.causelineHeld() instanceof KafkaWrite write) {
        write.awaited();
      }
    }
  }

  @Hook(in = PRODUCING + "internals.FutureRecordMetadata", method = "isDone", library = KAFKA)
  public static final class LookAtSend {
    @OnMethodExit
    public static void exit(@This Holder future, @Return boolean isDone) {
      if (isDone) {
        AwaitSend.exit(future, null);
      }
    }
  }

  /** Each returns only after the callbacks of all earlier sends, unless a callback calls it. */
  @Hook(
      in = PRODUCER,
      method = {"flush", "commitTransaction", "abortTransaction", "close"},
      library = KAFKA)
  public static final class AwaitAllSends {
    @OnMethodEnter
    public static @Nullable Callbacks enter(
        @This Holder producer, @FieldValue("ioThread") @Nullable Object callingBack) {
      return callingBack == Thread.currentThread()
          ? null
          : KafkaProducerState.of(producer).beginFlush();
    }

    @OnMethodExit
    public static void exit(@Enter @Nullable Callbacks callbacks) {
      if (callbacks != null) {
        callbacks.awaited();
      }
    }
  }

  @Hook(in = PRODUCER, method = "beginTransaction", library = KAFKA)
  public static final class BeginTransaction {
    @OnMethodExit
    public static void exit(@This Holder producer) {
      KafkaProducerState.of(producer).beginTransaction();
    }
  }

  @Hook(in = PRODUCER, method = "commitTransaction", library = KAFKA)
  public static final class Commit {
    @OnMethodEnter
    public static void enter(@This Holder producer) {
      KafkaProducerState.of(producer).commit();
    }
  }

  @Hook(
      in = {CONSUMER, SHARE_CONSUMER},
      method = "poll",
      arity = 1)
  public static final class Consume {
    @OnMethodEnter
    public static KafkaPoll enter() {
      return KafkaPoll.begin();
    }

    @OnMethodExit(onThrow = true)
    public static void exit(
        @Enter @Nullable KafkaPoll poll,
        @Return @Nullable Object records,
        @Thrown @Nullable Throwable thrown) {
      if (poll != null) {
        poll.end(records);
      }
      if (thrown != null) {
        KafkaParse.handOver(thrown);
      }
    }
  }

  @Hook(
      in = CONSUMING + "internals.Fetcher",
      method = "fetchRecords",
      neededWith = "!" + CONSUMING + "internals.AbstractFetch",
      library = KAFKA)
  public static final class FetchBefore35 extends Fetch {}

  @Hook(
      in = CONSUMING + "internals.AbstractFetch",
      method = "fetchRecords",
      neededWith = "!" + CONSUMING + "internals.FetchCollector",
      library = KAFKA)
  public static final class FetchIn35 extends Fetch {}

  @Hook(
      in = {CONSUMING + "internals.FetchCollector", CONSUMING + "internals.ShareFetchCollector"},
      method = "fetchRecords|collect",
      library = KAFKA)
  public static class Fetch {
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
      KafkaPoll.takeFrom(batch, fetched.causelineHeld() == batch);
    }
  }

  @Hook(
      in = CONSUMING + "internals.Fetcher",
      method = "parseRecord",
      neededWith = "!" + FETCHED,
      library = KAFKA)
  public static final class ParseRecordBefore35 extends ParseRecord {}

  /** The raw record is its last argument. */
  @Hook(
      in = {FETCHED, CONSUMING + "internals.ShareCompletedFetch"},
      method = "parseRecord",
      library = KAFKA)
  public static class ParseRecord {
    @OnMethodEnter
    public static @Nullable KafkaParse enter(@AllArguments Object[] arguments) {
      return KafkaParse.begin(arguments);
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable KafkaParse parse, @Thrown @Nullable Throwable thrown) {
      if (parse != null) {
        parse.end(thrown);
      }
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

  /** The base of the iterator over a poll's records. */
  @Hook(
      in = {UTILITIES + "AbstractIterator", UTILITIES + "internals.AbstractIterator"},
      method = "next")
  public static final class Iterate {
    @OnMethodExit
    public static void exit(@Return @Nullable Object record) {
      Element.handOver(record);
    }
  }

  /** The application gets the JDK's own view, which shows nobody the list behind it. */
  @Hook(
      in = RECORD + "s",
      method = "records",
      arity = 1,
      first = "TopicPartition",
      at = "unmodifiableList")
  public static final class ListPartition {
    @OnMethodEnter(replacesArgument = 0)
    public static List<?> enter(@Argument(0) List<?> records) {
      return records instanceof RandomAccess ? new HandedRecords(records) : records;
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

  @Hook(in = RECORD, method = "value")
  public static final class TakeValue {
    @OnMethodExit
    public static void exit(@This Holder record, @Return @Nullable Object value) {
      QueuedValues.takenFromRecord(record, value);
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
      FetchedElements.emit(record);
    }
  }

  /** The stage has kept its first element until its producer was there. */
  @Hook(
      in = "kafka.internal.TransactionalProducerStageLogic",
      method = "produceFirstMessage",
      library = KAFKA)
  public static final class ProduceFirst {
    @OnMethodEnter
    public static void enter(@This StreamPart logic) {
      if (logic.causelineFollowed() instanceof StreamStage stage) {
        stage.takeLatest();
      }
    }
  }
}
