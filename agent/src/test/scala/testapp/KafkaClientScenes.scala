package testapp

import java.time.Duration
import java.util.{List => JavaList, Map => JavaMap}
import org.apache.kafka.clients.consumer.{ConsumerRecord, ConsumerRecords, KafkaConsumer}
import org.apache.kafka.clients.producer.{KafkaProducer, ProducerRecord}
import org.apache.kafka.common.TopicPartition
import org.apache.kafka.common.serialization.{StringDeserializer, StringSerializer}

/** What every release of Kafka's client can do. The step "read X" must follow "write X" and the earlier writes, and no other. */
final class KafkaClientScenes(shared: Shared, broker: String) {
  private val settings = JavaMap.of[String, AnyRef]("bootstrap.servers", broker, "linger.ms", "30000")
  private val producing = new java.util.HashMap(settings)
  producing.put("enable.idempotence", "true")
  private val partition = new TopicPartition(s"of-${ProcessHandle.current().pid()}", 0)

  private def step(id: String)(code: => Unit): Unit = Errand.run(shared.system, id, () => code)

  private def poll(): ConsumerRecords[String, String] = {
    val consumer = new KafkaConsumer(settings, new StringDeserializer, new StringDeserializer)
    try {
      consumer.assign(JavaList.of(partition))
      consumer.seek(partition, 0)
      consumer.poll(Duration.ofSeconds(60))
    } finally consumer.close()
  }

  private def read(how: String)(record: ConsumerRecord[String, String]): Unit = {
    step(s"$how ${record.offset}")(())
    println(s"$how ${record.offset}: ${record.value}")
  }

  def playAll(): Unit = {
    val producer = new KafkaProducer(producing, new StringSerializer, new StringSerializer)
    for (at <- 0 to 1) step(s"write $at")(producer.send(new ProducerRecord(partition.topic, s"value $at")))
    step("close")(producer.close())
    step("iterate") {
      val records = poll().iterator
      println(s"iterator: ${records.getClass.getName}")
      records.forEachRemaining(read("iterated")(_))
    }
    step("list") {
      val records = poll().records(partition)
      println(s"list: ${records.getClass.getName}")
      records.forEach(read("listed")(_))
    }
  }
}
