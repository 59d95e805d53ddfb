import org.apache.kafka.clients.consumer.ConsumerRecord
import org.apache.kafka.common.serialization.StringDeserializer
import org.apache.pekko.actor._

case class Order(k: String, record: ConsumerRecord[String, String])
case class Open(k: String)

/** Stashes an order until its key is open. It sends nothing. */
class Gate extends Actor with Stash {
  var open = Set.empty[String]
  def receive = {
    case Order(k, record) => if (!open(if (Main.control) k else record.key)) stash()
    case Open(k) => open += k; unstashAll()
  }
}

object Main extends KafkaService {
  def play(role: List[String]): Unit = role.head match {
    case "payments" => publishPaid("orders")
    case "docks" =>
      val reader = consumer("orders", new StringDeserializer)
      reader.subscribe(java.util.List.of("orders"))
      var left = 20
      while (left > 0) reader.poll(java.time.Duration.ofSeconds(1)).forEach { record =>
        val gate = system.actorOf(Props(new Gate))
        gate ! Order(record.key, record)
        gate ! Open(record.key)
        expect(record.key, held = "opened")
        left -= 1
      }
  }
}
