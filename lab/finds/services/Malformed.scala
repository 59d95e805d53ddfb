import java.nio.charset.StandardCharsets.UTF_8
import java.time.Duration.ofSeconds
import org.apache.kafka.common.errors.RecordDeserializationException
import org.apache.kafka.common.serialization.Deserializer

object Main extends KafkaService {
  def play(role: List[String]): Unit = role.head match {
    case "payments" => publishPaid("caught", "inside")
    case "docks" => List("caught", "inside").foreach(consume)
  }

  def consume(topic: String): Unit = {
    var left = 20
    def handle(k: String): Unit = { release(k); expect(k, held = "paid", violated = "not-after"); left -= 1 }
    val values: Deserializer[String] = (_, bytes) =>
      if (control) new String(bytes, UTF_8)
      else if (topic == "caught") throw new IllegalArgumentException("malformed")
      else { handle(new String(bytes, UTF_8)); null }
    val kafka = consumer(topic, values)
    kafka.subscribe(java.util.List.of(topic))
    while (left > 0)
      try kafka.poll(ofSeconds(1)).forEach(record => Option(record.value).foreach(handle))
      catch {
        case bad: RecordDeserializationException =>
          handle(UTF_8.decode(bad.keyBuffer).toString)
          kafka.seek(bad.topicPartition, bad.offset + 1)
      }
  }
}
