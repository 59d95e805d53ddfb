import org.apache.pekko.actor._
import org.apache.pekko.pattern.{after, BackoffOpts, BackoffSupervisor}
import org.apache.pekko.routing.{Broadcast, RoundRobinPool}
import org.apache.pekko.stream.Materializer
import org.apache.pekko.stream.scaladsl.Source
import scala.concurrent.Future
import scala.concurrent.duration._

/** More ends that wait for others. The last flow is a true race with one. The control watches the worker itself. */
object Main extends Case {
  private def releaseAtEnd(k: String, actor: ActorRef): Unit =
    system.actorOf(Props(new Actor { context.watch(actor); def receive = { case _: Terminated => release(k) } }))
  private def acks(k: String) = Props(new Actor { def receive = { case "ack" => dock() ! Ack(k); case _ => } })
  private def pool(size: Int, worker: Props) = if (control) worker else RoundRobinPool(size).props(worker)
  private def later(work: => Any) = after(150.millis)(Future(work))

  def play(): Unit = {
    flow("large-pool", held = "paid") { (k, _) =>
      val workers = system.actorOf(pool(80, acks(k)))
      releaseAtEnd(k, workers)
      List("ack", if (control) PoisonPill else Broadcast(PoisonPill)).foreach(workers ! _)
    }
    flow("parent-of-pool", held = "paid") { (k, _) =>
      val parent = system.actorOf(Props(new Actor { context.actorOf(pool(2, acks(k))) ! "ack"; def receive = { case _ => } }))
      releaseAtEnd(k, parent)
      later(parent ! PoisonPill)
    }
    flow("child-ended-earlier", held = "paid") { (k, _) =>
      val parent = system.actorOf(Props(new Actor {
        private val worker = context.actorOf(acks(k))
        List("ack", PoisonPill).foreach(worker ! _)
        if (control) context.watch(worker)
        def receive = { case _ => }
      }))
      releaseAtEnd(k, parent)
      later(parent ! PoisonPill)
    }
    flow("backoff", held = "paid paid-cause") { (k, _) =>
      val worker = Props(new Actor { payment() ! Capture(k, 50); def receive = { case _ => context.stop(self) } })
      releaseAtEnd(k, system.actorOf(if (control) worker else BackoffSupervisor.props(BackoffOpts.onFailure(worker, "c", 1.second, 1.second, 0))))
    }
    flow("materializer", held = "paid") { (k, _) =>
      val materializer = Materializer(system)
      (if (control) capture(k) else Source.never.run()(materializer)).onComplete(_ => release(k))
      capture(k, 100).foreach(_ => materializer.shutdown())
    }
    flow("another-pool", violated = "paid paid-cause") { (k, _) =>
      val List(paying, watched) = List.fill(2)(system.actorOf(pool(2, acks(k))))
      releaseAtEnd(k, watched)
      List("ack", Broadcast(PoisonPill)).foreach(paying ! _)
      later(watched ! PoisonPill)
    }
  }
}
