import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import scala.concurrent.duration._

case class Open(k: String)
case class Paid(ack: Ack)

/** It offers each message to an inner behavior, adapted unless it is the control, and stashes what that leaves unhandled. */
object Main extends Case {
  val closed: Behavior[Any] = Behaviors.receiveMessage(_ => Behaviors.unhandled)

  def gate: Behavior[Any] = Behaviors.withStash(10) { stash =>
    Behaviors.receive {
      case (context, ack: Ack) =>
        val next = Behavior.interpretMessage(closed, context, if (control) ack else Paid(ack))
        if (Behavior.isUnhandled(next)) stash.stash(ack)
        Behaviors.same
      case _ => stash.unstashAll(Behaviors.receiveMessage(_ => Behaviors.same))
    }
  }

  def play(): Unit = flow("unhandled", held = "handled-once") { (k, context) =>
    val target = context.spawnAnonymous(gate).toClassic
    payment().tell(Capture(k, 100), target)
    system.scheduler.scheduleOnce(600.millis, target, Open(k))
  }
}
