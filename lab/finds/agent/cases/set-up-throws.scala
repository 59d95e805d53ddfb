import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.{ActorContext, Behaviors}
import org.apache.pekko.actor.typed.scaladsl.adapter._

class Worker(database: String) {
  def running(context: ActorContext[Any]): Behavior[Any] = Behaviors.receiveMessage(_ => Behaviors.same)
}

object Worker {
  def connect(): String = throw new IllegalStateException("no database")
  def apply(): Behavior[Any] = Behaviors.setup(context => new Worker(connect()).running(context))

  def plain(): Behavior[Any] = Behaviors.setup { _ =>
    connect()
    Behaviors.receiveMessage(_ => Behaviors.same)
  }
}

/** Each worker's set-up throws. The control's has no call of a method that could be overridden. */
object Main extends Case {
  def play(): Unit = flow("set-up", held = "starts", violated = "does-not-fail") { (_, context) =>
    context.spawnAnonymous(if (control) Worker.plain() else Worker())
  }
}
