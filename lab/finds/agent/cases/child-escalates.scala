import org.apache.pekko.actor._
import scala.concurrent.duration._

/**
 * A grandchild throws on the Ack, while its parent's latest step is an Audit that leads to nothing. The parent's decider releases,
 * or the parent escalates and is restarted, which stops its children. The control's grandchild releases by itself.
 */
object Main extends Case {
  private def family(k: String, decide: => SupervisorStrategy.Directive, watcher: Option[ActorRef]): Unit = {
    val parent = system.actorOf(Props(new Actor {
      override val supervisorStrategy = OneForOneStrategy() { case _ => decide }
      def receive = {
        case request: Capture =>
          val worker = context.actorOf(Props(new Actor {
            def receive = { case _ => if (control) release(k) else throw new IllegalStateException }
          }))
          watcher.foreach(_ ! worker)
          payment().tell(request, worker)
        case _ =>
      }
    }))
    parent ! Capture(k, 200)
    system.scheduler.scheduleOnce(50.millis, parent, Audit(k))
  }

  def play(): Unit = {
    flow("decider", held = "paid-cause idle-audit") { (k, _) => family(k, { release(k); SupervisorStrategy.Resume }, None) }
    flow("escalated", held = "paid-cause idle-audit") { (k, _) =>
      family(k, SupervisorStrategy.Escalate, Some(system.actorOf(Props(new Actor {
        def receive = { case worker: ActorRef => context.watch(worker); case Terminated(_) if !control => release(k) }
      }))))
    }
  }
}
