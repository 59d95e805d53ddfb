import org.apache.pekko.actor._
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.pattern.ask
import scala.concurrent.duration._

/** Sends the Ack, and stops. */
class Till(k: String, dock: ActorRef) extends Actor {
  self ! "pay"
  def receive = { case "pay" => dock ! Ack(k); context.stop(self) }
}

/**
 * An actor releases when its timer fires, whether or not the till has paid. Just before, it makes a call that tells it nothing,
 * but in which the framework finds the till stopped. The control leaves that call out.
 */
object Main extends Case {
  private def till(k: String) = { val itsDock = dock(); Props(new Till(k, itsDock)) }

  def play(): Unit = {
    flow("unreadAsk", held = "not-after", violated = "paid") { (k, _) =>
      val its = system.actorOf(till(k))
      system.actorOf(Props(new Actor with Timers {
        timers.startSingleTimer("due", "due", 500.millis)
        def receive = { case "due" => if (!control) its ? "hurry"; release(k) }
      }))
    }
    flow("typedStop", held = "not-after", violated = "paid") { (k, _) =>
      system.spawnAnonymous(Behaviors.setup[String] { context =>
        val its = context.actorOf(till(k)).toTyped[Any]
        context.scheduleOnce(500.millis, context.self, "due")
        Behaviors.receiveMessage { _ => if (!control) context.stop(its); release(k); Behaviors.same }
      })
    }
    flow("classicStop", held = "not-after", violated = "paid") { (k, _) =>
      system.actorOf(Props(new Actor with Timers {
        private val its = context.actorOf(till(k))
        timers.startSingleTimer("due", "due", 500.millis)
        def receive = { case "due" => if (!control) context.stop(its); release(k) }
      }))
    }
  }
}
