package testapp;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.pekko.actor.ActorSystem;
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
            app.sameNames();
          }
        });
  }

  private void batch() {
    try (var producer = producer()) {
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
    }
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

  /** All three records are the first of a topic of one name. Two have one timestamp as well. */
  private void sameNames() throws Exception {
    writeAndRead("old", 5);
    broker.delete("same");
    writeAndRead("new", 6);
    broker = new MockBroker("west");
    writeAndRead("far", 6);
  }

  private void writeAndRead(String value, long timestamp) {
    try (var producer = producer()) {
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
    return new KafkaProducer<>(all, OUT, OUT);
  }

  private ConsumerRecords<String, String> poll(String topic, String... settings) {
    try (var consumer = new KafkaConsumer<>(settings(settings), IN, IN)) {
      var partition = new TopicPartition(topic, 0);
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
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
