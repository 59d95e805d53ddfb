import org.apache.pekko.actor._
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._

/**
 * A parent releases when it hears that its child has ended. The child ends on the Ack, by throwing. Meanwhile the parent
 * takes an Audit that leads to nothing. The control's child stops by itself.
 */
object Main extends Case {
  private def start(k: String, parent: ActorRef): Unit = {
    parent ! Capture(k, 200)
    system.scheduler.scheduleOnce(scala.concurrent.duration.Duration(50, "ms"), parent, Audit(k))
  }

  def play(): Unit = {
    flow("typed", held = "paid-cause idle-audit") { (k, _) =>
      val child = Behaviors.receiveMessage[Any](_ => if (control) Behaviors.stopped else throw new IllegalStateException)
      val parent = Behaviors.setup[Any] { context =>
        val worker = context.spawnAnonymous(child)
        context.watchWith(worker, "ended")
        Behaviors.receiveMessage {
          case request: Capture => payment().tell(request, worker.toClassic); Behaviors.same
          case "ended" => release(k); Behaviors.same
          case _ => Behaviors.same
        }
      }
      start(k, system.spawnAnonymous(parent).toClassic)
    }
    flow("classic", held = "paid-cause idle-audit") { (k, _) =>
      start(k, system.actorOf(Props(new Actor {
        override val supervisorStrategy = SupervisorStrategy.stoppingStrategy
        private val worker = context.watch(context.actorOf(Props(new Actor {
          def receive = { case _ => if (control) context.stop(self) else throw new IllegalStateException }
        })))
        def receive = {
          case request: Capture => payment().tell(request, worker)
          case Terminated(_) => release(k)
          case _ =>
        }
      })))
    }
  }
}
