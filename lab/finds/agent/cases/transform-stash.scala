import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import scala.concurrent.duration._

case class Open(k: String)
case class Paid(ack: Ack)

object Gate {
  def apply(): Behavior[Any] = Behaviors.withStash(10) { stash =>
    Behaviors.receiveMessage {
      case Open(_) => stash.unstashAll(Behaviors.receiveMessage(_ => Behaviors.same))
      case other => stash.stash(other); Behaviors.same
    }
  }
}

/** The flow is correct: each Ack is handled once, after Open. The control adapts nothing. */
object Main extends Case {
  def play(): Unit =
    flow("transformed", held = "opened-first handled-once") { (k, context) =>
      val behavior = Gate().transformMessages[Any] {
        case ack: Ack if !control => Paid(ack)
        case other => other
      }
      val gate = context.spawnAnonymous(behavior).toClassic
      payment().tell(Capture(k, 100), gate)
      system.scheduler.scheduleOnce(600.millis, gate, Open(k))
    }
}
