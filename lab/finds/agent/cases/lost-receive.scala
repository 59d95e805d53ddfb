import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._

/** A handler waits for 3 s, or in the control not at all, and stashes. Its message is handled once an Audit comes. */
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

  def play(): Unit = {
    val workers = (1 to 10).map(i => s"slow/$i" -> system.spawnAnonymous(worker))
    for ((k, target) <- workers) target ! Release(k)
    Thread.sleep(9000)
    for ((k, target) <- workers) {
      expect(k, held = "handled-after-opening")
      target ! Audit(k)
    }
  }
}
