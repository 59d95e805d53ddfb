import org.apache.pekko.actor._
import scala.concurrent.duration._

case class Open(k: String)

/** It stashes all until it is opened, and gives up if that takes a minute. */
class Gate(limit: FiniteDuration) extends FSM[String, Unit] with Stash {
  startWith("closed", ())
  when("closed", stateTimeout = limit) {
    case Event(Open(_), _) => unstashAll(); goto("open")
    case Event(StateTimeout, _) => stop()
    case _ => stash(); stay()
  }
  when("open") { case _ => stay() }
  initialize()
}

/** The flow is correct: each Ack is handled once, after Open. The control has no state timeout. */
object Main extends Case {
  def play(): Unit =
    flow("fsm", held = "opened-first handled-once") { (k, context) =>
      val gate = context.actorOf(Props(new Gate(if (control) null else 1.minute)))
      payment().tell(Capture(k, 100), gate)
      system.scheduler.scheduleOnce(600.millis, gate, Open(k))
    }
}
