import org.apache.pekko.actor._
import org.apache.pekko.pattern.after
import scala.concurrent.Future
import scala.concurrent.duration._

/** Sends the Ack, and stops. */
class Till(k: String, dock: ActorRef) extends Actor {
  self ! "pay"
  def receive = { case "pay" => dock ! Ack(k); context.stop(self) }
}

/** An actor of another actor system is found gone through remoting. */
object Main extends Case {
  override def settings = """
    pekko.actor { provider = remote, allow-java-serialization = on }
    pekko.remote.artery.canonical { hostname = 127.0.0.1, port = 0 }"""

  private lazy val far = ActorSystem("far", system.settings.config)

  private def gone(name: String, held: String, violated: String)(look: (String, ActorPath, ActorRef) => Any) =
    flow(name, held, violated) { (k, _) =>
      val itsDock = far.actorOf(Props(new Dock))
      val path = far.actorOf(Props(new Till(k, itsDock)), k.replace('/', '-') + "-till").path
      val address = far.asInstanceOf[ExtendedActorSystem].provider.getDefaultAddress
      val reference = system.asInstanceOf[ExtendedActorSystem].provider.resolveActorRef(path.toSerializationFormatWithAddress(address))
      after(500.millis)(Future(look(k, ActorPath.fromString(path.toStringWithAddress(address)), reference)))
    }

  private def notResolved(name: String)(select: (ActorPath, ActorRef) => ActorSelection) =
    gone(name, held = "paid", violated = "not-after") { (k, path, reference) =>
      select(path, reference).resolveOne().failed.foreach(_ => release(k))
    }

  def play(): Unit = {
    far
    notResolved("path")((path, _) => system.actorSelection(path))
    notResolved("wildcard")((path, _) => system.actorSelection(path.parent / (path.name + "*")))
    notResolved("reference")((_, reference) => ActorSelection(reference, ""))
    gone("letter", held = "lost-only-after-the-end", violated = "not-lost-after")((k, _, reference) => reference ! Audit(k))
    Thread.sleep(3000)
  }
}
