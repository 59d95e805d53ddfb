import org.apache.pekko.actor.typed.{Behavior, BehaviorInterceptor, TypedActorContext}
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import scala.concurrent.duration._

case class Open(k: String)
case class Batch(k: String, size: Int)
case class Item(k: String, number: Int)

class Splitter extends BehaviorInterceptor[Any, Any] {
  def aroundReceive(context: TypedActorContext[Any], message: Any, target: BehaviorInterceptor.ReceiveTarget[Any]) =
    message match {
      case Batch(k, size) => (1 to size).map(number => target(context, Item(k, number))).last
      case other => target(context, other)
    }
}

object Gate {
  def apply(): Behavior[Any] = Behaviors.withStash(10) { stash =>
    Behaviors.receiveMessage {
      case Open(_) => stash.unstashAll(Behaviors.receiveMessage(_ => Behaviors.same))
      case other => stash.stash(other); Behaviors.same
    }
  }
}

/** An interceptor hands on a batch's items, which are stashed. The control's batch has one. */
object Main extends Case {
  def play(): Unit = flow("split", held = "handled-once") { (k, context) =>
    val gate = context.spawnAnonymous(Behaviors.intercept(() => new Splitter)(Gate())).toClassic
    gate ! Batch(k, if (control) 1 else 2)
    system.scheduler.scheduleOnce(600.millis, gate, Open(k))
  }
}
