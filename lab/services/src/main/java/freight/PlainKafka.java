package freight;

import freight.Messages.CaptureRequested;
import freight.Messages.PaymentEvent;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Kafka's own client, with the twists that the script {@code awkward} lists. */
final class PlainKafka {
  private final Setup setup;

  PlainKafka(Setup setup) {
    this.setup = setup;
  }

  /** Deletes the topic. The next client that needs it makes it anew. */
  public static void main(String[] args) throws Exception {
    Setup setup = Setup.of(args);
    try (var admin = Admin.create(Map.of("bootstrap.servers", setup.address(Setup.KAFKA)))) {
      admin.deleteTopics(List.of(setup.variant())).all().get();
    }
  }

  Consumer<PaymentEvent> publisher() {
    var producers = brokers().stream().map(this::producer).toList();
    if (setup.has("transactions")) {
      producers.get(0).initTransactions();
      return event -> transact(producers.get(0), event);
    }
    return event -> {
      if (setup.meansPaid(event)) {
        producers
            .get(Integer.parseInt(event.shipment()) % producers.size())
            .send(record(event), setup.has("late-callback") ? (at, failure) -> dawdle() : null);
      }
    };
  }

  void listen(Consumer<String> hear) {
    Consumer<ConsumerRecord<String, String>> direct = record -> hear.accept(Truth.read(record));
    var take = setup.has("own-queue") ? queued(direct) : direct;
    for (String broker : brokers()) {
      for (String group : setup.has("two-readers") ? List.of("docks", "more") : List.of("docks")) {
        new Thread(() -> poll(broker, group, take), "poller").start();
      }
    }
  }

  /** Hands each record to a periodic task, by a queue that the agent does not see. */
  private static <T> Consumer<T> queued(Consumer<T> take) {
    var queue = new ConcurrentLinkedQueue<T>();
    Runnable drain =
        () -> {
          while (!queue.isEmpty()) {
            take.accept(queue.remove());
          }
        };
    var timer = Executors.newScheduledThreadPool(1);
    var started = new AtomicBoolean();
    return record -> {
      queue.add(record);
      // The first record starts it, so that it has a past, as one that an actor starts has.
      if (!started.getAndSet(true)) {
        timer.scheduleWithFixedDelay(drain, 0, 50, TimeUnit.MILLISECONDS);
      }
    };
  }

  /** The record is always sent before the capture. Only its commit may wait. */
  private synchronized void transact(KafkaProducer<String, String> producer, PaymentEvent event) {
    if (event instanceof CaptureRequested) {
      producer.beginTransaction();
      producer.send(record(event));
    }
    if (setup.meansPaid(event)) {
      producer.commitTransaction();
    }
  }

  /** The rest of the batch is read long before its producer hears where it went. */
  private static void dawdle() {
    LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
  }

  private ProducerRecord<String, String> record(PaymentEvent event) {
    return new ProducerRecord<>(setup.variant(), event.shipment(), event.shipment());
  }

  private KafkaProducer<String, String> producer(String broker) {
    Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", broker));
    switch (setup.twist()) {
      case "no-acks" -> settings.put("acks", "0");
      case "late-callback" -> settings.put("linger.ms", "500");
      case "transactions" -> settings.put("transactional.id", "payments");
      default -> {}
    }
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  private void poll(String broker, String group, Consumer<ConsumerRecord<String, String>> take) {
    Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", broker));
    settings.put("group.id", group + "-" + System.getProperty("group", setup.variant()));
    settings.put("auto.offset.reset", "earliest");
    settings.put("isolation.level", "read_committed");
    settings.put("session.timeout.ms", "6000");
    settings.put("heartbeat.interval.ms", "1000");
    var text = new StringDeserializer();
    try (var consumer = new KafkaConsumer<>(settings, text, text)) {
      consumer.subscribe(List.of(setup.variant()));
      while (true) {
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          take.accept(record);
        }
      }
    }
  }

  private List<String> brokers() {
    String first = setup.address(Setup.KAFKA);
    return setup.has("two-brokers")
        ? List.of(first, setup.address(Setup.SECOND_KAFKA))
        : List.of(first);
  }
}
