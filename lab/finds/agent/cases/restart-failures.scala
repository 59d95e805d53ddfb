import java.util.concurrent.atomic.AtomicInteger
import org.apache.pekko.actor.typed.{Behavior, PostStop, PreRestart, SupervisorStrategy}
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import scala.concurrent.duration._

object Worker {
  /** Its set-up throws three times, as it does while a database is away. */
  def slowToStart(): Behavior[Any] = {
    val tries = new AtomicInteger
    Behaviors.setup { _ =>
      if (tries.incrementAndGet() <= 3) throw new IllegalStateException("no database")
      Behaviors.receiveMessage(_ => Behaviors.same)
    }
  }

  /** Its handler throws, and then its clean-up does. */
  def untidy(): Behavior[Any] =
    Behaviors.receiveMessage[Any](_ => throw new IllegalStateException("handler")).receiveSignal {
      case (_, PreRestart | PostStop) => throw new IllegalStateException("clean-up")
    }
}

/** Each worker throws at least twice. The control restarts after a pause, or stops. */
object Main extends Case {
  def supervised(behavior: Behavior[Any], strategy: SupervisorStrategy) =
    Behaviors.supervise(behavior).onFailure[IllegalStateException](strategy)

  def play(): Unit = {
    val pausing = SupervisorStrategy.restartWithBackoff(10.millis, 20.millis, 0)
    val atOnce = SupervisorStrategy.restart.withLimit(5, 1.minute)
    flow("set-up", held = "fails-again", violated = "fails-once") { (_, context) =>
      context.spawnAnonymous(supervised(Worker.slowToStart(), if (control) pausing else atOnce))
    }
    flow("PreRestart", held = "fails-again", violated = "fails-once") { (_, context) =>
      context.spawnAnonymous(if (control) Worker.untidy() else supervised(Worker.untidy(), atOnce)) ! "work"
    }
  }
}
