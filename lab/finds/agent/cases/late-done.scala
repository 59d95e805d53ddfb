import org.apache.pekko.Done
import org.apache.pekko.actor._
import org.apache.pekko.pattern.{ask, StatusReply}
import scala.concurrent.duration._

class SlowPayment(reply: Any) extends Actor {
  def receive = { case Capture(_, millis) => Thread.sleep(millis); sender() ! reply }
}

/** Broken: the reply comes after its ask has timed out, and Pekko reports it as a dead letter. */
object Main extends Case {
  def late(name: String, reply: Any): Unit = flow(name, violated = "reply-not-lost") { (k, _) =>
    val slow = system.actorOf(Props(new SlowPayment(if (control) Ack(k) else reply)))
    slow.ask(Capture(k, 300))(30.millis)
  }

  def play(): Unit = {
    val lost = new java.util.concurrent.atomic.AtomicInteger
    val listener = system.actorOf(Props(new Actor { def receive = { case _ => lost.incrementAndGet() } }))
    system.eventStream.subscribe(listener, classOf[DeadLetter])
    late("done", Done)
    late("ack", StatusReply.Ack)
    late("error", StatusReply.error("declined"))
    late("failure", Status.Failure(new IllegalStateException))
    Thread.sleep(1000)
    println(s"note\tPekko published ${lost.get} dead letters")
    require(lost.get == 40)
  }
}
