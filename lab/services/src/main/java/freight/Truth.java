package freight;

import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The services' own log of what happened, from which {@code check.py} works out each verdict. */
final class Truth {
  private Truth() {}

  static void note(String what, String shipment) {
    note(what, shipment, "-");
  }

  /** Notes that a stream or a loop passes a shipment's news on, and returns that shipment. */
  static String pass(String shipment) {
    note("passed", shipment);
    return shipment;
  }

  /** Notes whose news lies at a position of a topic or a journal. */
  static void noteRead(String shipment, String place, int partition, long offset) {
    note("read", shipment, place + "-" + partition + "@" + offset);
  }

  /** The same for a record, whose shipment it returns. */
  static String read(ConsumerRecord<String, String> record) {
    noteRead(record.value(), record.topic(), record.partition(), record.offset());
    return record.value();
  }

  static void note(String what, String shipment, String place) {
    long now = System.currentTimeMillis();
    System.out.println("TRUTH " + now + " " + what + " " + shipment + " " + place);
  }
}
