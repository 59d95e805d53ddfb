import org.apache.pekko.actor._
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.pattern.after
import scala.concurrent.Future
import scala.concurrent.duration._

/** Sends the Ack, and stops. */
class Till(k: String, dock: ActorRef) extends Actor {
  self ! "pay"
  def receive = { case "pay" => dock ! Ack(k); context.stop(self) }
}

/**
 * A parent releases when it is told to, whether or not its child has paid. It never watches the child or looks for it, but it
 * has been restarted since the child ended. The control leaves the restart out.
 */
object Main extends Case {
  private def till(k: String) = { val itsDock = dock(); Props(new Till(k, itsDock)) }

  private def classic(k: String) = system.actorOf(Props(new Actor {
    override def preStart(): Unit = context.actorOf(till(k))
    override def postRestart(cause: Throwable): Unit = ()
    def receive = {
      case "fail" => throw new IllegalStateException
      case _ => release(k)
    }
  }))

  private def typedParent(k: String) = system.spawnAnonymous(Behaviors.setup[String] { context =>
    context.actorOf(till(k))
    Behaviors.supervise(Behaviors.receiveMessage[String] {
      case "fail" => throw new IllegalStateException
      case _ => release(k); Behaviors.same
    }).onFailure(typed.SupervisorStrategy.restart)
  }).toClassic

  def play(): Unit =
    for ((name, parent) <- List("classic" -> classic _, "typed" -> typedParent _))
      flow(name, held = "not-after", violated = "paid") { (k, _) =>
        val its = parent(k)
        after(500.millis)(Future { if (!control) its ! "fail"; its ! "release" })
      }
}
