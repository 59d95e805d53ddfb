import org.apache.pekko.actor._
import org.apache.pekko.pattern.{after, ask, gracefulStop}
import scala.concurrent.Future
import scala.concurrent.duration._

/** Sends the Ack, and stops. */
class Till(k: String, dock: ActorRef) extends Actor {
  self ! "pay"
  def receive = { case "pay" => dock ! Ack(k); context.stop(self) }
}

/** The framework says that an actor has stopped, and only then is there a release. In the control a watch says so first. */
object Main extends Case {
  private def till(k: String) = { val itsDock = dock(); Props(new Till(k, itsDock)) }

  private def later(actor: ActorRef)(work: => Any) =
    after(500.millis)(if (control) gracefulStop(actor, 2.seconds) else Future.unit).foreach(_ => work)

  def play(): Unit = if (sys.env.contains("LETTER")) letter() else others()

  private def letter(): Unit = {
    flow("deadLetter", held = "paid lost-only-after-the-end") { (k, _) =>
      val actor = system.actorOf(till(k))
      val listener = system.actorOf(Props(new Actor {
        def receive = { case DeadLetter(Audit(`k`), _, _) => release(k) }
      }))
      system.eventStream.subscribe(listener, classOf[DeadLetter])
      later(actor)(actor ! Audit(k))
    }
  }

  private def others(): Unit = {
    flow("resolveOne", held = "paid") { (k, _) =>
      val actor = system.actorOf(till(k))
      later(actor)(system.actorSelection(actor.path).resolveOne().failed.foreach(_ => release(k)))
    }
    flow("identify", held = "paid") { (k, _) =>
      val actor = system.actorOf(till(k))
      later(actor)(system.actorOf(Props(new Actor {
        actor ! Identify(k)
        def receive = { case ActorIdentity(_, None) => release(k) }
      })))
    }
    flow("ask", held = "paid") { (k, _) =>
      val actor = system.actorOf(till(k))
      later(actor)((actor ? "hello").failed.foreach(_ => release(k)))
    }
    flow("name", held = "paid") { (k, _) =>
      val name = k.replace('/', '-')
      later(system.actorOf(till(k), name))(system.actorOf(Props(new Actor {
        release(k)
        def receive = { case _ => }
      }), name))
    }
  }
}
