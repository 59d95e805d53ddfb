import org.apache.pekko.actor._
import org.apache.pekko.pattern.after
import scala.concurrent.Future
import scala.concurrent.duration._

/** A callback releases once it has seen that the till is gone. */
object Main extends Case {
  private def gone(name: String)(isGone: (ActorRef, ActorContext) => Boolean) =
    flow(name, held = "paid", violated = "not-after") { (k, parent) =>
      val itsDock = dock()
      val till = parent.actorOf(Props(new Dock { itsDock ! Ack(k); context.stop(self) }))
      after(1500.millis)(Future(if (isGone(till, parent)) release(k)))
    }

  def play(): Unit = {
    gone("children")((_, parent) => parent.children.isEmpty)
    gone("storedReference") { (till, _) =>
      val read = system.asInstanceOf[ExtendedActorSystem].provider.resolveActorRef(till.path.toSerializationFormat)
      // Java can call it, and Scala cannot.
      classOf[ActorRef].getMethod("isTerminated").invoke(read) == true
    }
  }
}
