import org.apache.pekko.actor._

/** It computes for 250 ms before it answers, and never stashes anything. */
class Gateway extends Actor {
  def receive = { case Capture(k, millis) =>
    val end = System.nanoTime + millis * 1000000L
    while (System.nanoTime < end) {}
    sender() ! Ack(k)
  }
}

class StashingGateway extends Gateway with Stash

/** Broken: the answer is 150 ms late. In the control, the actor has no stash. */
object Main extends Case {
  def play(): Unit = flow("brief", violated = "answers-in-time") { (k, _) =>
    system.actorOf(if (control) Props(new Gateway) else Props(new StashingGateway)).tell(Capture(k, 250), dock())
  }
}
