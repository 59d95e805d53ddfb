import org.apache.pekko.actor._
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.pattern.{after, BackoffOpts, BackoffSupervisor}
import org.apache.pekko.routing.RoundRobinPool
import scala.concurrent.{Future, Promise}
import scala.concurrent.duration._

/** Sends the Ack, and stops. */
class Till(k: String, dock: ActorRef) extends Actor {
  self ! "pay"
  def receive = { case "pay" => dock ! Ack(k); context.stop(self) }
}

/** A letter is dead, or a name is not found, only because an actor has stopped. The control uses that actor's own reference. */
object Main extends Case {
  private def till(k: String) = { val itsDock = dock(); Props(new Till(k, itsDock)) }
  private def later(work: => Any) = after(500.millis)(Future(work))

  private def lost(name: String)(recipient: String => Future[ActorRef]) =
    flow(name, held = "lost-only-after-the-end") { (k, _) =>
      (if (control) Future.successful(system.actorOf(till(k))) else recipient(k)).foreach(it => later(it ! Audit(k)))
    }

  def play(): Unit = if (sys.env.contains("WILDCARD")) wildcard() else letters()

  private def letters(): Unit = {
    lost("pool")(k => Future.successful(system.actorOf(RoundRobinPool(1).props(till(k)))))
    lost("backoff") { k =>
      Future.successful(system.actorOf(BackoffSupervisor.props(BackoffOpts.onStop(till(k), "till", 1.minute, 1.minute, 0))))
    }
    lost("adapter") { k =>
      val (adapter, itsDock) = (Promise[ActorRef](), dock())
      system.spawnAnonymous(Behaviors.setup[Any] { context =>
        adapter.success(context.messageAdapter[Audit](identity).toClassic)
        itsDock ! Ack(k)
        Behaviors.stopped
      })
      adapter.future
    }
  }

  private def wildcard(): Unit = {
    flow("wildcard", held = "paid") { (k, _) =>
      val actor = system.actorOf(till(k), k.replace('/', '-') + "-till")
      later(system.actorOf(Props(new Actor {
        context.actorSelection(actor.path.toStringWithoutAddress + (if (control) "" else "*")) ! Identify(k)
        def receive = { case ActorIdentity(_, None) => release(k) }
      })))
    }
  }
}
