import org.apache.pekko.actor._
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.actor.typed.scaladsl.{Behaviors, Routers}
import org.apache.pekko.routing.{Broadcast, RoundRobinPool}
import scala.concurrent.duration._

/**
 * All flows are correct. The release waits for the end of a pool or an actor system, which ends only after its workers,
 * or for the restart to which a worker's failure leads. In the control no actor of the framework's stands between.
 */
object Main extends Case {
  private def work(k: String, job: Any): Unit = if (job == "ack") dock() ! Ack(k) else Thread.sleep(200)

  def play(): Unit = {
    flow("classic", held = "paid") { (k, context) =>
      context.actorOf(Props(new Actor {
        private val worker = Props(new Actor { def receive = { case job => work(k, job) } })
        private val pool = context.watch(context.actorOf(if (control) worker else RoundRobinPool(2).props(worker)))
        List("ack", "other", if (control) PoisonPill else Broadcast(PoisonPill)).foreach(pool ! _)
        def receive = { case Terminated(_) => release(k) }
      }))
    }
    flow("typed", held = "paid") { (k, context) =>
      context.spawnAnonymous(Behaviors.setup[Any] { own =>
        val worker = Behaviors.receiveMessage[Any] { job => work(k, job); Behaviors.stopped }
        val pool = own.spawnAnonymous(if (control) worker else Routers.pool(2)(worker))
        own.watchWith(pool, "done")
        List("ack", "other").foreach(pool ! _)
        Behaviors.receiveMessage { _ => release(k); Behaviors.same }
      })
    }
    flow("restart", held = "paid") { (k, context) =>
      context.actorOf(Props(new Actor {
        override val supervisorStrategy = AllForOneStrategy() { case _ => SupervisorStrategy.Restart }
        private val worker = Props(new Actor {
          def receive = { case _ => throw new IllegalStateException }
          override def postRestart(failure: Throwable) = release(k)
        })
        if (control) context.actorOf(worker)
        payment().tell(Capture(k, 100), context.actorOf(if (control) worker else RoundRobinPool(2).props(worker)))
        def receive = { case _ => }
      }))
    }
    flow("system", held = "paid") { (k, _) =>
      val batch = ActorSystem("batch", system.settings.config)
      val workers = for (job <- List("ack", "other"))
        yield batch.actorOf(Props(new Actor { def receive = { case _ => }; override def postStop() = work(k, job) }))
      system.scheduler.scheduleOnce(200.millis) {
        val ended = if (control) org.apache.pekko.pattern.gracefulStop(workers.head, 5.seconds) else batch.terminate()
        ended.foreach { _ => release(k); batch.terminate() }
      }
    }
    Thread.sleep(2000)
  }
}
