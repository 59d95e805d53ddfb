import org.apache.pekko.actor._

/** It waits for 3 s, and then has a library call `stash` by name, or in the control calls it itself. */
class Gate extends Actor with Stash {
  def receive = {
    case Release(_) if Main.control => Thread.sleep(3000); stash()
    case Release(_) => Thread.sleep(3000); new java.beans.Statement(this, "stash", null).execute()
    case _ => unstashAll(); context.become { case _ => }
  }
}

/** Correct: each Release is handled after its Audit. */
object Main extends Case {
  def play(): Unit = {
    for (i <- 1 to 10) {
      val k = s"hidden/$i"
      val gate = system.actorOf(Props(new Gate))
      expect(k, held = "opened-first not-before-opening")
      gate ! Release(k)
      gate ! Audit(k)
    }
    Thread.sleep(3000)
  }
}
