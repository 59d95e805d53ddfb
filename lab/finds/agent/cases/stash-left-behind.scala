import org.apache.pekko.actor._
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._

/**
 * A typed actor stops while it unstashes, so the rest of its stash goes to dead letters, and a listener releases.
 * In the control that message waits in the mailbox.
 */
object Main extends Case {
  def play(): Unit = flow("unstashing", held = "paid") { (k, _) =>
    val listener = system.actorOf(Props(new Actor {
      def receive = { case DeadLetter(Audit(`k`), _, _) => release(k); case _ => }
    }))
    system.eventStream.subscribe(listener, classOf[DeadLetter])
    val itsDock = dock()
    val open = Behaviors.receiveMessage[Any] { _ => itsDock ! Ack(k); Behaviors.stopped }
    val till = system.spawnAnonymous(Behaviors.withStash[Any](2) { stash =>
      Behaviors.receiveMessage {
        case "open" => stash.unstashAll(open)
        case early => stash.stash(early); Behaviors.same
      }
    })
    (if (control) List(Capture(k), "open", Audit(k)) else List(Capture(k), Audit(k), "open")).foreach(till ! _)
  }
}
