import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._

object Unpaid {
  def apply(first: Release): Behavior[Any] = Behaviors.withStash(10) { buffer =>
    buffer.stash(first)
    Behaviors.receiveMessage(_ => buffer.unstashAll(Behaviors.receiveMessage(_ => Behaviors.stopped)))
  }
}

object Gate {
  def apply(): Behavior[Any] = Behaviors.receiveMessage { case release: Release => Thread.sleep(60); Unpaid(release) }
}

/** Another class makes a typed actor's first stash, in the step that fills it, during a burst. The control has no bursts. */
object Main extends Case {
  def play(): Unit = {
    val others = List.fill(3)(dock())
    for (i <- 1 to 40) {
      val k = s"first/$i"
      val gate = system.spawnAnonymous(Gate())
      Thread.sleep(400)
      expect(k, held = "not-early")
      gate ! Release(k)
      gate ! Ack(k)
      if (!control) for (other <- others; _ <- 1 to 25000) other ! "tick"
    }
  }
}
