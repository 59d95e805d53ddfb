import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.{Behaviors, StashBuffer}
import org.apache.pekko.actor.typed.scaladsl.adapter._
import scala.concurrent.duration._

object Waiting {
  def from(first: Any): Behavior[Any] = Behaviors.withStash(10)(on(first, _))

  def on(first: Any, stash: StashBuffer[Any]): Behavior[Any] = {
    stash.stash(first)
    Behaviors.receiveMessage(_ => stash.unstashAll(Behaviors.receiveMessage(_ => Behaviors.same)))
  }
}

object Loader {
  def apply(): Behavior[Any] = Behaviors.receiveMessage(first => Waiting.from(first))
}

/** Correct: the Ack is handled after the Audit. Another class makes its stash, except in the control. */
object Main extends Case {
  def play(): Unit = flow("stash", held = "loaded-first") { (k, context) =>
    val loader = context.spawnAnonymous[Any](
      if (control) Behaviors.withStash[Any](10)(stash => Behaviors.receiveMessage(Waiting.on(_, stash))) else Loader())
    payment().tell(Capture(k), loader.toClassic)
    system.scheduler.scheduleOnce(500.millis)(loader ! Audit(k))
  }
}
