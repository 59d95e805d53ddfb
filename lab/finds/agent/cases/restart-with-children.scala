import org.apache.pekko.actor.ActorRef
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.actor.typed.{Behavior, SupervisorStrategy, Terminated}

case class Assign(k: String)
case class Arrive(k: String)
case class Confirm(k: String)
case object Puncture

/** It watches nobody, so its behavior is never given a Terminated. */
object Truck {
  def apply(dock: ActorRef, sensors: Int): Behavior[Any] = Behaviors.setup { context =>
    for (_ <- 1 to sensors) context.spawnAnonymous(Behaviors.ignore[Any])
    Behaviors
      .receiveMessage[Any] {
        case Puncture => throw new IllegalStateException
        case Arrive(k) => dock ! Confirm(k); Behaviors.same
        case _ => Behaviors.same
      }
      .receiveSignal { case (_, Terminated(_)) => sys.exit(2) }
  }
}

object Main extends Case {
  def play(): Unit = for (i <- 1 to 10) {
    val k = s"truck-$i"
    expect(k, held = "confirmed nobody-ends")
    val supervised = Behaviors.supervise(Truck(dock(), if (control) 0 else 4))
    val truck = system.spawn[Any](supervised.onFailure(SupervisorStrategy.restart), k)
    List(Assign(k), Puncture, Arrive(k)).foreach(truck ! _)
  }
}
