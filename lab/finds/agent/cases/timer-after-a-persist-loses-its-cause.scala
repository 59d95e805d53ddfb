import org.apache.pekko.actor._
import org.apache.pekko.persistence.PersistentActor
import scala.concurrent.duration._

class Till(val persistenceId: String) extends PersistentActor {
  import context.dispatcher
  def receiveRecover: Receive = { case _ => }
  def receiveCommand: Receive = {
    case Capture(k, _) =>
      def handle(event: Any): Unit =
        if (event.isInstanceOf[Ack]) {
          if (Main.control) Main.release(k) else context.system.scheduler.scheduleOnce(50.millis)(Main.release(k))
        }
      k.takeWhile(_ != '/') match {
        case "one" => persist(Ack(k))(handle)
        case "async" => persistAsync(Ack(k))(handle)
        case "first" => persistAll(List(Ack(k), Audit(k)))(handle)
        case "second" => persistAll(List(Audit(k), Ack(k)))(handle)
      }
  }
}

/** A classic actor's handler sets a timer, which releases. With CONTROL=1 it releases at once. */
object Main extends Case {
  override def settings = "pekko.persistence.journal.plugin = pekko.persistence.journal.inmem"

  def play(): Unit =
    for (way <- List("one", "async", "first", "second"))
      flow(way, held = "paid unaudited", violated = "unpaid")((k, context) => context.actorOf(Props(new Till(k))) ! Capture(k))
}
