package testapp;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.record.CompressionRatioEstimator;
import org.apache.kafka.common.record.CompressionType;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.kafka.ConsumerSettings;
import org.apache.pekko.kafka.ProducerSettings;
import org.apache.pekko.kafka.Subscriptions;
import org.apache.pekko.kafka.javadsl.Consumer;
import org.apache.pekko.kafka.javadsl.SendProducer;

/** Kafka's client and the connector. The step "write X" sends X, and "read X" follows its read. */
public final class KafkaApp {
  private static final StringSerializer OUT = new StringSerializer();
  private static final StringDeserializer IN =
      new StringDeserializer() {
        /** Uses the buffer up, so the client takes the record's sizes for 0. */
        @Override
        public String deserialize(String topic, Headers headers, ByteBuffer data) {
          return StandardCharsets.UTF_8.decode(data).toString();
        }
      };

  private final ActorSystem system = ActorSystem.create("kafka", Scene.config(""));
  private MockBroker broker = new MockBroker("east");

  private KafkaApp() throws Exception {}

  public static void main(String[] arguments) {
    Scene.main(
        () -> {
          KafkaApp app = new KafkaApp();
          app.batch();
          if (arguments.length == 0) {
            app.queue();
            app.drain();
            app.connector();
            app.failures();
            app.transaction();
            app.splitBatch();
            app.interceptors();
            app.pollWithinPoll();
            app.malformed();
            app.lateReaders();
            app.queueValues();
            app.showValues();
            app.commitAfterCallbacks();
            app.lookAndStash();
            app.waits();
            app.sameNames();
          }
        });
  }

  private void batch() {
    var producer = producer();
    write(producer, "batch", "first");
    Errand.run(
        system,
        "write second",
        () -> {
          var unused =
              producer.send(
                  new ProducerRecord<>("batch", "secret key", "second"),
                  (metadata, failure) -> Errand.run(system, "called back"));
        });
    // Whoever closes it comes after the callback, and so after both writes.
    Errand.run(system, "close", producer::close);
    Errand.run(system, "iterate", () -> poll("batch").forEach(record -> read("", record)));
    Errand.run(
        system,
        "list",
        () -> {
          for (var record : poll("batch").records(new TopicPartition("batch", 0))) {
            Errand.run(system, "listed " + record.offset());
          }
        });
  }

  private void queue() throws InterruptedException {
    BlockingQueue<ConsumerRecord<String, String>> queue = new LinkedBlockingQueue<>();
    Errand.run(system, "queue", () -> poll("batch").forEach(queue::add));
    var queued = queue.take();
    Semaphore done = new Semaphore(0);
    new Thread(
            () -> {
              // By then the thread is taken for a loop that polls the outside.
              LockSupport.parkNanos(Duration.ofMillis(1_300).toNanos());
              read("queued ", queued);
              done.release();
            })
        .start();
    Errand.await(done, 1);
  }

  /** Each run of a periodic task is short, and its set-up comes before the poll. */
  private void drain() {
    BlockingQueue<ConsumerRecord<String, String>> queue = new LinkedBlockingQueue<>();
    Semaphore done = new Semaphore(0);
    Runnable drain =
        () -> {
          var queued = queue.poll();
          if (queued != null) {
            read("drained ", queued);
            done.release();
          }
        };
    var timer = Executors.newSingleThreadScheduledExecutor();
    Errand.run(
        system,
        "schedule",
        () -> {
          var unused = timer.scheduleWithFixedDelay(drain, 0, 20, TimeUnit.MILLISECONDS);
        });
    Errand.run(system, "fill", () -> poll("batch").forEach(queue::add));
    Errand.await(done, 2);
    timer.shutdown();
  }

  private void connector() {
    var producer =
        new SendProducer<>(
            ProducerSettings.create(system, OUT, OUT).withBootstrapServers(broker.address()),
            system);
    Semaphore done = new Semaphore(0);
    for (String value : List.of("early", "late")) {
      Errand.run(
          system,
          "write " + value,
          () -> producer.send(new ProducerRecord<>("streamed", value)).thenRun(done::release));
      Errand.await(done, 1);
    }
    var settings =
        ConsumerSettings.create(system, IN, IN)
            .withBootstrapServers(broker.address())
            .withStopTimeout(Duration.ZERO);
    Consumer.plainSource(
            settings, Subscriptions.assignmentWithOffset(new TopicPartition("streamed", 0), 0))
        .take(2)
        .runForeach(record -> Errand.run(system, "streamed " + record.offset()), system)
        .thenRun(done::release);
    Errand.await(done, 1);
  }

  private void failures() {
    try (var producer = producer("acks", "0", "max.request.size", "200")) {
      write(producer, "unacknowledged", "blind");
      write(producer, "refused", "large".repeat(100));
    }
    broker.failNextAnswer("retried");
    try (var producer = producer("enable.idempotence", "false")) {
      write(producer, "retried", "twice");
    }
    broker.repeatNextAnswer("repeated", 2);
    try (var producer = producer()) {
      write(producer, new ProducerRecord<>("repeated", 0, 1L, null, "older"));
      write(producer, new ProducerRecord<>("repeated", 0, 2L, null, "newer"));
    }
    Errand.run(system, "poll repeated", () -> poll("repeated").forEach(it -> read("", it)));
  }

  private void transaction() {
    try (var producer = producer("transactional.id", "t")) {
      producer.initTransactions();
      producer.beginTransaction();
      write(producer, "atomic", "flushed");
      producer.flush();
      write(producer, "atomic", "lingering");
      Errand.run(system, "commit", producer::commitTransaction);
    }
    for (String level : List.of("committed", "uncommitted")) {
      var records = poll("atomic", "isolation.level", "read_" + level);
      Errand.run(system, level, () -> records.forEach(record -> read(level + " ", record)));
    }
  }

  /** The client expects the records to shrink, so it puts both into a batch with room for one. */
  private void splitBatch() {
    CompressionRatioEstimator.setEstimation("split", CompressionType.GZIP, 0.01f);
    broker.refuseNextBatch("split");
    try (var producer =
        producer("transactional.id", "s", "compression.type", "gzip", "batch.size", "1500")) {
      producer.initTransactions();
      producer.beginTransaction();
      for (String value : List.of("head", "tail")) {
        write(producer, new ProducerRecord<>("split", "k".repeat(1000), value));
      }
      Errand.run(system, "commit", producer::commitTransaction);
    }
    var records = poll(IN, "split", 1, "isolation.level", "read_committed");
    Errand.run(system, "poll split", () -> records.forEach(record -> read("split ", record)));
  }

  private void interceptors() {
    try (var producer =
        producer("interceptor.classes", KafkaInterceptors.Reroutes.class.getName())) {
      write(producer, "routed", "rerouted");
    }
    Errand.run(system, "poll routed", () -> poll("eu.routed").forEach(it -> read("", it)));
    intercept("metered", KafkaInterceptors.Passes.class, it -> Errand.run(system, "counted"));
    intercept("traced", KafkaInterceptors.Passes.class, ConsumerRecord::headers);
    intercept("audited", KafkaInterceptors.Passes.class, it -> read("inside ", it));
    intercept("renamed", KafkaInterceptors.Renames.class, it -> {});
  }

  private void intercept(String how, Class<?> interceptor, KafkaInterceptors.Action action) {
    KafkaInterceptors.action = action;
    Errand.run(
        system,
        "poll " + how,
        () ->
            poll("batch", "interceptor.classes", interceptor.getName())
                .forEach(it -> read(how + " ", it)));
  }

  private void pollWithinPoll() {
    var polling =
        new StringDeserializer() {
          @Override
          public String deserialize(String topic, Headers headers, ByteBuffer data) {
            poll("atomic");
            return IN.deserialize(topic, headers, data);
          }
        };
    Errand.run(system, "nest", () -> poll(polling, "batch", 0).forEach(it -> read("outer ", it)));
  }

  /** The second record cannot be deserialized. The client hands over the first before it throws. */
  private void malformed() {
    var telling = onSecond(() -> Errand.run(system, "told by a deserializer"));
    Errand.run(system, "tell", () -> poll(telling, "batch", 0));
    var failing =
        onSecond(
            () -> {
              throw new IllegalArgumentException("as planned");
            });
    Errand.run(system, "spare", () -> poll(failing, "batch", 0).forEach(it -> read("spared ", it)));
    Errand.run(
        system,
        "fail",
        () -> {
          try {
            poll(failing, "batch", 1);
          } catch (SerializationException planned) {
            Errand.run(system, "caught");
          }
        });
    stream(onSecond(() -> Errand.run(system, "told in the connector")), "not failed");
    stream(failing, "failed stream");
  }

  private static StringDeserializer onSecond(Runnable action) {
    return new StringDeserializer() {
      @Override
      public String deserialize(String topic, Headers headers, ByteBuffer data) {
        String value = IN.deserialize(topic, headers, data);
        if (value.equals("second")) {
          action.run();
        }
        return value;
      }
    };
  }

  private void stream(StringDeserializer values, String atEnd) {
    Semaphore done = new Semaphore(0);
    var settings =
        ConsumerSettings.create(system, IN, values)
            .withBootstrapServers(broker.address())
            .withStopTimeout(Duration.ZERO);
    Consumer.plainSource(
            settings, Subscriptions.assignmentWithOffset(new TopicPartition("batch", 0), 1))
        .take(1)
        .run(system)
        .whenComplete((result, failure) -> Errand.run(system, atEnd, done::release));
    Errand.await(done, 1);
  }

  /** Each reader begins after the poll, and nothing that is recorded brings it the record. */
  private void lateReaders() {
    BlockingQueue<ConsumerRecord<String, String>> queue = new LinkedBlockingQueue<>();
    Errand.run(system, "fill early", () -> poll("batch").forEach(queue::add));
    Errand.run(system, "take", () -> read("by an actor ", queue.remove()));
    Semaphore done = new Semaphore(0);
    Runnable work =
        () -> {
          read("by a new thread ", queue.remove());
          done.release();
        };
    Errand.run(system, "start", () -> new Thread(work).start());
    Errand.await(done, 1);
  }

  private void queueValues() {
    BlockingQueue<String> queue = new LinkedBlockingQueue<>();
    Errand.run(
        system, "fill with values", () -> poll("batch").forEach(it -> queue.add(it.value())));
    Errand.run(
        system,
        "take a value",
        () -> {
          queue.remove();
          Errand.run(system, "after one value", () -> {});
        });
    Errand.run(
        system,
        "drain a value",
        () -> {
          queue.drainTo(new ArrayList<>(), 1);
          Errand.run(system, "after the next value", () -> {});
        });
  }

  private interface Look {
    void into(BlockingQueue<Object> queue);
  }

  /** Each way to be shown a queue's value. The step "shown by X" follows it. */
  private void showValues() {
    Map<String, Look> ways =
        Map.of(
            "peek", queue -> requireNonNull(queue.peek()),
            "an iterator", queue -> queue.iterator().next(),
            "forEach", queue -> queue.forEach(value -> {}),
            "a stream", queue -> queue.stream().forEach(value -> {}),
            "toArray", queue -> requireNonNull(queue.toArray()),
            "removeIf", queue -> queue.removeIf(value -> true));
    Map<String, BlockingQueue<Object>> queues =
        Map.of(
            "linked", new LinkedBlockingQueue<>(),
            "array", new ArrayBlockingQueue<>(9),
            "deque", new LinkedBlockingDeque<>(),
            "priority", new PriorityBlockingQueue<>(),
            "transfer", new LinkedTransferQueue<>());
    var record = new AtomicReference<ConsumerRecord<String, String>>();
    Errand.run(system, "poll to show", () -> record.set(poll("batch").iterator().next()));
    queues.forEach(
        (kind, queue) ->
            ways.forEach(
                (way, look) -> {
                  queue.clear();
                  Errand.run(system, "put", () -> queue.add(requireNonNull(record.get()).value()));
                  showBy(way + " of " + kind, () -> look.into(queue));
                }));
    var transfers = new LinkedTransferQueue<Object>();
    Semaphore taken = new Semaphore(0);
    new Thread(
            () -> {
              showBy("transfer", () -> awaitValue(transfers));
              taken.release();
            })
        .start();
    Errand.run(
        system,
        "transfer",
        () -> {
          while (!transfers.tryTransfer(requireNonNull(record.get()).value())) {
            Thread.onSpinWait();
          }
        });
    Errand.await(taken, 1);
    BlockingQueue<Object> bytes = new LinkedBlockingQueue<>();
    Errand.run(
        system,
        "put bytes",
        () -> {
          try (var consumer = new KafkaConsumer<>(settings(), IN, new ByteArrayDeserializer())) {
            consumer.assign(List.of(new TopicPartition("batch", 0)));
            consumer.seek(new TopicPartition("batch", 0), 0);
            bytes.add(consumer.poll(Duration.ofSeconds(60)).iterator().next().value());
          }
        });
    showBy("bytes", bytes::remove);
  }

  private static void awaitValue(BlockingQueue<Object> queue) {
    try {
      queue.take();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private void showBy(String way, Runnable look) {
    Errand.run(
        system,
        "look",
        () -> {
          look.run();
          Errand.run(system, "shown by " + way);
        });
  }

  /** A commit leaves after the callbacks, whether they have run before it begins or not. */
  @SuppressWarnings("FutureReturnValueIgnored") // The commit waits.
  private void commitAfterCallbacks() {
    for (String way : List.of("flushed", "lingering")) {
      String topic = "called-" + way;
      try (var producer = producer("transactional.id", topic)) {
        producer.initTransactions();
        producer.beginTransaction();
        Callback callback = (metadata, failure) -> Errand.run(system, "callback of " + way);
        Errand.run(system, "send", () -> producer.send(new ProducerRecord<>(topic, way), callback));
        if (way.equals("flushed")) {
          Errand.run(system, "flush", producer::flush);
        }
        Errand.run(system, "end", producer::commitTransaction);
      }
      var records = poll(topic, "isolation.level", "read_committed");
      Errand.run(system, "take", () -> records.forEach(record -> read("after commit ", record)));
    }
  }

  private void lookAndStash() {
    BlockingQueue<ConsumerRecord<String, String>> queue = new LinkedBlockingQueue<>();
    Errand.run(system, "fill for the gate", () -> poll("batch").forEach(queue::add));
    Semaphore done = new Semaphore(0);
    Runnable handle = () -> Errand.run(system, "after the stash", done::release);
    ActorRef gate = system.actorOf(Props.create(LookingGate.class, () -> new LookingGate(handle)));
    gate.tell(new Errand("stashed", queue.remove()::value), ActorRef.noSender());
    gate.tell("open", ActorRef.noSender());
    Errand.await(done, 1);

    BlockingQueue<ConsumerRecords<String, String>> unread = new LinkedBlockingQueue<>();
    Errand.run(system, "poll for the gate", () -> unread.add(poll("batch")));
    ConsumerRecords<String, String> batch = unread.remove();
    Runnable last = () -> Errand.run(system, "after the stashed batch", done::release);
    gate = system.actorOf(Props.create(LookingGate.class, () -> new LookingGate(last)));
    gate.tell(
        new Errand("stashed", () -> batch.forEach(ConsumerRecord::value)), ActorRef.noSender());
    gate.tell("open", ActorRef.noSender());
    Errand.await(done, 1);
  }

  private void waits() {
    waitBy("get", (producer, sent) -> sent.get());
    waitBy("timed get", (producer, sent) -> sent.get(1, TimeUnit.MINUTES));
    waitBy(
        "look",
        (producer, sent) -> {
          while (!sent.isDone()) {
            Thread.sleep(1);
          }
        });
    waitBy("flush", (producer, sent) -> producer.flush());
    waitBy(
        "second flush",
        (producer, sent) -> {
          Errand.run(system, "first flush", producer::flush);
          producer.flush();
        });
    waitBy("commit", (producer, sent) -> producer.commitTransaction());
    waitBy("abort", (producer, sent) -> producer.abortTransaction());
    waitBy("close", (producer, sent) -> producer.close(Duration.ZERO));
    waitBy(
        "another send",
        (producer, sent) -> producer.send(new ProducerRecord<>("awaited", "")).get());
  }

  private interface Wait {
    void on(KafkaProducer<String, String> producer, Future<?> sent) throws Exception;
  }

  /** The callback's message makes the step "callback before X". The wait precedes "after X". */
  private void waitBy(String way, Wait wait) {
    try (var producer = new KafkaProducer<>(settings("transactional.id", way), OUT, OUT)) {
      producer.initTransactions();
      producer.beginTransaction();
      Callback callback = (metadata, failure) -> Errand.run(system, "callback before " + way);
      Errand.run(
          system,
          "wait by " + way,
          () -> {
            try {
              wait.on(producer, producer.send(new ProducerRecord<>("awaited", way), callback));
            } catch (Exception e) {
              throw new AssertionError(e);
            }
            Errand.run(system, "after " + way);
          });
    }
  }

  /** Each record is the first of a topic of one name. Some have one timestamp and size as well. */
  private void sameNames() throws Exception {
    writeAndRead("old", 5);
    broker.delete("same");
    writeAndRead("new", 6);
    for (String value : List.of("one", "two")) {
      broker.delete("same");
      writeAndRead(value, 7, "enable.idempotence", "false");
    }
    broker = new MockBroker("west");
    writeAndRead("far", 6);
  }

  private void writeAndRead(String value, long timestamp, String... settings) {
    try (var producer = producer(settings)) {
      write(producer, new ProducerRecord<>("same", 0, timestamp, null, value));
    }
    Errand.run(system, "poll " + value, () -> poll("same").forEach(record -> read("", record)));
  }

  private void write(KafkaProducer<String, String> producer, String topic, String value) {
    write(producer, new ProducerRecord<>(topic, value));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Closing the producer waits.
  private void write(
      KafkaProducer<String, String> producer, ProducerRecord<String, String> record) {
    Errand.run(system, "write " + record.value(), () -> producer.send(record));
  }

  private void read(String how, ConsumerRecord<String, String> record) {
    if (record.headers().toArray().length == 0) {
      Errand.run(system, "read " + how + record.value());
    }
  }

  private KafkaProducer<String, String> producer(String... settings) {
    Map<String, Object> all = settings(settings);
    all.put("linger.ms", "30000");
    if (MockBroker.IS_OLD) {
      all.put("enable.idempotence", "false");
    }
    return new KafkaProducer<>(all, OUT, OUT);
  }

  private ConsumerRecords<String, String> poll(String topic, String... settings) {
    return poll(IN, topic, 0, settings);
  }

  private ConsumerRecords<String, String> poll(
      StringDeserializer values, String topic, long offset, String... settings) {
    try (var consumer = new KafkaConsumer<>(settings(settings), IN, values)) {
      var partition = new TopicPartition(topic, 0);
      consumer.assign(List.of(partition));
      consumer.seek(partition, offset);
      return consumer.poll(Duration.ofSeconds(60));
    }
  }

  private Map<String, Object> settings(String... pairs) {
    Map<String, Object> all = new HashMap<>(Map.of("bootstrap.servers", broker.address()));
    for (int at = 0; at < pairs.length; at += 2) {
      all.put(pairs[at], pairs[at + 1]);
    }
    return all;
  }
}
