import org.apache.pekko.actor._

/** It takes each request up at once, and blocks before it answers. It never stashes anything. */
class Gateway extends Actor {
  def receive = { case Capture(k, millis) =>
    try { Thread.sleep(millis); sender() ! Ack(k) }
    catch { case _: InterruptedException => }
  }
}

class StashingGateway extends Gateway with Stash

object Main extends Case {
  def ask(name: String, millis: Int): Unit =
    flow(name, held = "taken-up-in-time", violated = "answers-in-time") { (k, _) =>
      system.actorOf(if (control) Props(new Gateway) else Props(new StashingGateway)).tell(Capture(k, millis), dock())
    }

  def play(): Unit = {
    ask("slow", 2000)
    ask("hung", 600000)
    Thread.sleep(12000)
    System.exit(0)
  }
}
