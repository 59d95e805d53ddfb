import org.apache.pekko.actor._

/** Checks a release for a tenth of a millisecond, and stashes it until it is paid. */
class Gate extends Actor with Stash {
  def receive = {
    case Release(_) =>
      val since = System.nanoTime
      while (System.nanoTime - since < 100000) {}
      stash()
    case Ack(_) => unstashAll(); context.become { case _ => context.stop(self) }
  }
}

class Counter extends Actor {
  def receive = { case left: Int => if (left > 0) self ! left - 1 }
}

/** No handler is slow, but one may lose its core during a burst of other traffic. The control has no bursts. */
object Main extends Case {
  def play(): Unit = {
    val others = List.fill(12)(system.actorOf(Props(new Counter)))
    for (round <- 1 to 80) {
      val keys = (1 to 200).map(i => s"quick/$round-$i")
      val gates = keys.map(_ => system.actorOf(Props(new Gate)))
      Thread.sleep(100)
      if (!control) others.foreach(_ ! 5000)
      for ((k, gate) <- keys.zip(gates)) { gate ! Release(k); gate ! Ack(k) }
      Thread.sleep(300)
      keys.foreach(expect(_, held = "not-early"))
    }
  }
}
