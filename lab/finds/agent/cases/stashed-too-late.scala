import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.{Behaviors, StashBuffer}
import org.apache.pekko.actor.typed.scaladsl.adapter._

object Waiting {
  def from(first: Any): Behavior[Any] = Behaviors.withStash(10)(on(first, _))

  def on(first: Any, stash: StashBuffer[Any]): Behavior[Any] = {
    stash.stash(first)
    Behaviors.receiveMessage(_ => stash.unstashAll(Behaviors.receiveMessage(_ => Behaviors.same)))
  }
}

object Loader {
  def apply(): Behavior[Any] = Behaviors.receiveMessage { first =>
    Main.dither()
    Waiting.from(first)
  }
}

/** Correct: each Release is handled after its Audit. Its handler waits for 6 s before it stashes, or in the control not at all. */
object Main extends Case {
  def dither(): Unit = if (!control) Thread.sleep(6000)

  def worker: Behavior[Any] = Behaviors.withStash(10) { stash =>
    Behaviors.receiveMessage { first =>
      dither()
      Waiting.on(first, stash)
    }
  }

  def play(): Unit = {
    for (i <- 1 to 10; (flow, behavior) <- List("own" -> worker, "elsewhere" -> Loader())) {
      val k = s"$flow/$i"
      val target = system.spawnAnonymous(behavior)
      expect(k, held = "opened-first not-before-opening")
      target ! Release(k)
      target ! Audit(k)
      Thread.sleep(100)
    }
    Thread.sleep(6000)
  }
}
