import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import scala.concurrent.duration._

case class Open(k: String)

object Gate {
  def apply(id: String): Behavior[Any] = EventSourcedBehavior[Any, String, Boolean](
    PersistenceId.ofUniqueId(id),
    emptyState = false,
    commandHandler = {
      case (false, Open(_)) => Effect.persist("opened").thenUnstashAll()
      case (false, _) => Effect.stash()
      case _ => Effect.none
    },
    eventHandler = (_, _) => true)
}

/** The flow is correct: each Ack is handled once, after Open. The control has the usual dispatcher. */
object Main extends Case {
  override def settings = "pekko.persistence.journal.plugin = pekko.persistence.journal.inmem\n" +
    (if (control) "" else "pekko.actor.default-dispatcher.executor = virtual-thread-executor")

  def play(): Unit = {
    // The first recovery loads classes, which must not make a handler look slow.
    system.spawnAnonymous(Gate("warm")) ! "warm"
    Thread.sleep(2000)
    flow("stashed-after-recovery", held = "opened-first handled-once") { (k, context) =>
      val gate = context.spawnAnonymous(Gate(k)).toClassic
      gate ! Ack(k)
      system.scheduler.scheduleOnce(600.millis, gate, Open(k))
    }
  }
}
