import java.util.concurrent.LinkedBlockingQueue
import java.util.{List => JavaList, Map => JavaMap}
import org.apache.kafka.clients.admin.Admin
import org.apache.kafka.clients.producer.ProducerRecord
import org.apache.kafka.common.serialization.StringDeserializer
import scala.concurrent.Await

object Main extends KafkaService {
  def read(topic: String, records: Int = 20)(handle: String => Unit): Unit = {
    val reader = consumer(s"reader-${ProcessHandle.current.pid}", new StringDeserializer)
    reader.subscribe(JavaList.of(topic))
    poll(reader, records)(handle)
  }

  def releasePaid(k: String): Unit = { release(k); expect(k, held = "paid", violated = "not-after") }

  def play(role: List[String]): Unit = role match {
    case List("payments") => publishPaid("paid")
    case List("docks", topic) => read(topic)(releasePaid)
    case List("copier") =>
      val kafka = producer()
      read("paid")(k => kafka.send(new ProducerRecord("copied", k, k)).get())
    case List("queueing-docks") =>
      val values = new LinkedBlockingQueue[String]
      val worker = new Thread(() => for (_ <- 1 to 20) releasePaid(values.take()))
      worker.start()
      read("paid")(values.put)
      worker.join()
    case List("dated", k, timestamp, plain @ _*) =>
      Await.result(capture("dated/1"), timeout.duration)
      producer(plain.map(_ => "enable.idempotence" -> "false"): _*).send(new ProducerRecord("dated", 0, timestamp.toLong, k, k)).get()
    case List("remake", k, timestamp, plain @ _*) =>
      Admin.create(JavaMap.of[String, AnyRef]("bootstrap.servers", broker)).deleteTopics(JavaList.of("dated")).all.get()
      Thread.sleep(2000)
      producer(plain.map(_ => "enable.idempotence" -> "false"): _*).send(new ProducerRecord("dated", 0, timestamp.toLong, k, k)).get()
    case List("dated-docks") => read("dated", 1) { k => release(k); expect(k, held = "not-after", violated = "paid") }
  }
}
