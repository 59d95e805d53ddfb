import org.apache.pekko.actor._
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.pattern.after
import scala.concurrent.Future
import scala.concurrent.duration._

/** Does one job, and stops. */
class Worker(dock: ActorRef) extends Actor {
  def receive = { case message => dock ! message; context.stop(self) }
}

/**
 * A parent keeps one child for each key, with `child(name).getOrElse(spawn)`. It makes the second
 * only because it has had the first one's death notice. In the control it also watches its children.
 */
object Main extends Case {
  private def worker = { val itsDock = dock(); Props(new Worker(itsDock)) }

  private def classic() = system.actorOf(Props(new Actor {
    def receive = {
      case _: Terminated =>
      case job =>
        val child = context.child("worker").getOrElse(context.actorOf(worker, "worker"))
        if (control) context.watch(child)
        child ! job
    }
  }))

  private def typed() = system.spawnAnonymous(Behaviors.receive[Any] {
    case (_, "gone") => Behaviors.same
    case (context, job) =>
      val child = context.child("worker").fold(context.actorOf(worker, "worker"))(_.toClassic)
      if (control) context.watchWith(child.toTyped[Any], "gone")
      child ! job
      Behaviors.same
  }).toClassic

  def play(): Unit =
    for ((name, parent) <- List("classic" -> classic _, "typed" -> typed _))
      flow(name, held = "one-at-a-time") { (k, _) =>
        val its = parent()
        its ! Release(k)
        after(700.millis)(Future(its ! Release(k)))
      }
}
