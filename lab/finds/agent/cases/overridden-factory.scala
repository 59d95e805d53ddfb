import org.apache.pekko.actor.ActorRef
import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.actor.typed.scaladsl.{AbstractBehavior, ActorContext, Behaviors}

class Dry(context: ActorContext[Any]) extends AbstractBehavior[Any](context) {
  def onMessage(message: Any): Behavior[Any] = this
}

class Cold(context: ActorContext[Any]) extends AbstractBehavior[Any](context) {
  def onMessage(message: Any): Behavior[Any] = this
}

class Yard {
  def make(context: ActorContext[Any]): Behavior[Any] = new Dry(context)

  def berth(k: String, registry: ActorRef, control: Boolean): Behavior[Any] = Behaviors.setup { context =>
    if (!control) registry ! Audit(k)
    val behavior = make(context)
    if (control) registry ! Audit(k)
    behavior
  }
}

class ColdYard extends Yard {
  override def make(context: ActorContext[Any]): Behavior[Any] = new Cold(context)
}

/** No Dry is ever made. */
object Main extends Case {
  def play(): Unit = for (i <- 1 to 10) {
    val k = s"berth/$i"
    expect(k, held = "dry-is-quiet")
    system.spawn(new ColdYard().berth(k, dock(), control), s"berth-$i")
  }
}
