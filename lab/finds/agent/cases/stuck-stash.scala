import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._

/** A healthy run. A handler waits for 3 s, or in the control not at all, and then stashes its message. */
object Main extends Case {
  def worker: Behavior[Any] = Behaviors.withStash(10) { stash =>
    Behaviors.receiveMessage {
      case release: Release =>
        if (!control) Thread.sleep(3000)
        stash.stash(release)
        Behaviors.same
      case _ => stash.unstashAll(Behaviors.receiveMessage(_ => Behaviors.same))
    }
  }

  def play(): Unit = for (i <- 1 to 10) {
    val k = s"slow/$i"
    val target = system.spawnAnonymous(worker)
    expect(k, held = "paid")
    dock() ! Ack(k)
    target ! Release(k)
    target ! Audit(k)
    Thread.sleep(if (i == 10) 2000 else 100)
  }
}
