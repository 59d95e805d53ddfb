import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.{AbstractBehavior, ActorContext, Behaviors}
import org.apache.pekko.actor.typed.scaladsl.adapter._

class Auditor(context: ActorContext[Any]) extends AbstractBehavior[Any](context) {
  def onMessage(message: Any): Behavior[Any] = this
}

class Clerk(context: ActorContext[Any]) extends AbstractBehavior[Any](context) {
  def onMessage(message: Any): Behavior[Any] = this
}

/** A set-up sends, waits for 3 s, and only then has a function make its behavior. The control does not wait. */
object Main extends Case {
  def start(make: ActorContext[Any] => Behavior[Any])(k: String, parent: org.apache.pekko.actor.ActorContext): Unit =
    parent.spawnAnonymous(Behaviors.setup[Any] { context =>
      dock() ! Audit(k)
      if (!control) Thread.sleep(3000)
      make(context)
    })

  def play(): Unit = {
    flow("auditor", held = "audited not-by-a-clerk")(start(new Auditor(_)))
    flow("clerk", violated = "audited not-by-a-clerk")(start(new Clerk(_)))
    Thread.sleep(3000)
  }
}
