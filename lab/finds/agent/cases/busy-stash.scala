import org.apache.pekko.actor._

/** Stashes a release until it is paid. */
class Gate(millis: Int) extends Actor with Stash {
  def receive = {
    case Release(_) => if (millis > 0) Thread.sleep(millis); stash()
    case Ack(_) => unstashAll(); context.become { case _ => context.stop(self) }
  }
}

/** A handler of 0.3 s, well within the hold's 2 s, on a node that has other traffic. The control has none. */
object Main extends Case {
  def play(): Unit = {
    val others = List.fill(8)(dock())
    if (!control) blockingPool.execute { () =>
      for (_ <- 1 to 800) { for (other <- others; _ <- 1 to 125) other ! "tick"; Thread.sleep(10) }
    }
    Thread.sleep(2000)
    for (i <- 1 to 10) {
      val k = s"busy/$i"
      val gate = system.actorOf(Props(new Gate(300)))
      expect(k, held = "not-early")
      gate ! Release(k)
      gate ! Ack(k)
      Thread.sleep(500)
    }
  }
}
