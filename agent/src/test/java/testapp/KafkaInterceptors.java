package testapp;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;

/** The interceptors of {@link KafkaApp}. The client makes them from their names. */
public final class KafkaInterceptors {
  interface Action {
    void on(ConsumerRecord<String, String> record);
  }

  static volatile Action action = record -> {};

  private KafkaInterceptors() {}

  /** Puts a region before the topic's name. */
  public static final class Reroutes implements ProducerInterceptor<String, String> {
    @Override
    public ProducerRecord<String, String> onSend(ProducerRecord<String, String> record) {
      return new ProducerRecord<>("eu." + record.topic(), record.value());
    }

    @Override
    public void onAcknowledgement(RecordMetadata metadata, Exception failure) {}

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
  }

  /** Does the action for each record, and returns them as they are. */
  public static class Passes implements ConsumerInterceptor<String, String> {
    @Override
    public ConsumerRecords<String, String> onConsume(ConsumerRecords<String, String> records) {
      records.forEach(action::on);
      return records;
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
  }

  /** Returns copies that name another topic. */
  public static final class Renames extends Passes {
    @Override
    public ConsumerRecords<String, String> onConsume(ConsumerRecords<String, String> records) {
      List<ConsumerRecord<String, String>> copies = new ArrayList<>();
      records.forEach(it -> copies.add(new ConsumerRecord<>("other", 0, 0, "", it.value())));
      return new ConsumerRecords<>(Map.of(new TopicPartition("other", 0), copies));
    }
  }
}
