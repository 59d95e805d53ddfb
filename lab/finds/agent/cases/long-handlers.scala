import org.apache.pekko.actor._

class Gate(stashes: Boolean) extends Actor with Stash {
  def receive = { case _ =>
    if (!Main.control) Thread.sleep(15000)
    if (stashes) stash()
  }
}

/** Handlers outlast the 10 seconds, and then stash their message or end. The control's do not wait. */
object Main extends Case {
  def gate(stashes: Boolean): ActorRef = system.actorOf(Props(new Gate(stashes)))

  def play(): Unit = {
    flow("handled", held = "taken-up", violated = "no-release")((k, _) => gate(false) ! Release(k))
    flow("stashed", held = "no-release", violated = "taken-up")((k, _) => gate(true) ! Release(k))
    Thread.sleep(16000)
  }
}
