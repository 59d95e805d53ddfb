import org.apache.pekko.actor.ActorRef
import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.actor.typed.scaladsl.{AbstractBehavior, ActorContext, Behaviors}

class Berth(context: ActorContext[Any]) extends AbstractBehavior[Any](context) {
  def onMessage(message: Any): Behavior[Any] = this
}

/** A factory, which is no actor. Its set-up registers the new actor, and then makes its behavior. */
object Yard {
  def berth(k: String, registry: ActorRef, control: Boolean): Behavior[Any] = Behaviors.setup { context =>
    if (!control) registry ! Audit(k)
    val behavior = new Berth(context)
    if (control) registry ! Audit(k)
    behavior
  }
}

object Main extends Case {
  def play(): Unit = for (i <- 1 to 10) {
    val k = s"berth-$i"
    expect(k, held = "yard-is-quiet", violated = "never-starts berth-is-quiet")
    system.spawn(Yard.berth(k, dock(), control), k)
  }
}
