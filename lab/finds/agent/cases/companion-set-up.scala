import org.apache.pekko.actor.ActorRef
import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.actor.typed.scaladsl.{AbstractBehavior, ActorContext, Behaviors}

abstract class Idle(context: ActorContext[Any]) extends AbstractBehavior[Any](context) {
  def onMessage(message: Any): Behavior[Any] = this
}

class Guarded(context: ActorContext[Any]) extends Idle(context)

object Guarded {
  def apply(k: String, registry: ActorRef): Behavior[Any] = Behaviors.setup { context =>
    registry ! Audit(k)
    if (k.isEmpty) Behaviors.stopped else new Guarded(context)
  }

  def plain(k: String, registry: ActorRef): Behavior[Any] = Behaviors.setup { context =>
    registry ! Audit(k)
    new Guarded(context)
  }
}

class Fluent(context: ActorContext[Any]) extends Idle(context) {
  def start(): Behavior[Any] = this
}

object Fluent {
  def apply(k: String, registry: ActorRef): Behavior[Any] = Behaviors.setup { context =>
    registry ! Audit(k)
    new Fluent(context).start()
  }

  def plain(k: String, registry: ActorRef): Behavior[Any] = Behaviors.setup { context =>
    registry ! Audit(k)
    new Fluent(context)
  }
}

/** Each set-up is written in its own actor's companion, so its kind is never in doubt. */
object Main extends Case {
  def play(): Unit = for (i <- 1 to 10) {
    val (guarded, fluent) = (s"guarded/$i", s"fluent/$i")
    expect(guarded, violated = "guarded-is-quiet")
    expect(fluent, violated = "fluent-is-quiet")
    system.spawnAnonymous(if (control) Guarded.plain(guarded, dock()) else Guarded(guarded, dock()))
    system.spawnAnonymous(if (control) Fluent.plain(fluent, dock()) else Fluent(fluent, dock()))
  }
}
