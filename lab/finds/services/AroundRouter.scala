import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.actor.typed.scaladsl.{Behaviors, Routers}
import org.apache.pekko.actor.typed.{ActorRef, Behavior, BehaviorInterceptor, TypedActorContext}
import scala.concurrent.Future

case class Audit(k: String)

object Worker {
  def apply(): Behavior[Go] = Behaviors.receiveMessage { job =>
    Main.release(job.k)
    Behaviors.same
  }
}

object Front {
  private def workers: Behavior[Go] = if (Main.control) Worker() else Routers.pool(2)(Worker())

  def transforming(auditor: ActorRef[Audit]): Behavior[String] = Behaviors.setup { _ =>
    workers.transformMessages[String] { case k => auditor ! Audit(k); Go(k) }
  }

  def intercepting(auditor: ActorRef[Audit]): Behavior[Go] = Behaviors.setup { _ =>
    Behaviors.intercept(() => new BehaviorInterceptor[Go, Go] {
      def aroundReceive(context: TypedActorContext[Go], job: Go, next: BehaviorInterceptor.ReceiveTarget[Go]) = {
        auditor ! Audit(job.k)
        next(context, job)
      }
    })(workers)
  }

  def piping(auditor: ActorRef[Audit], job: Future[String]): Behavior[Go] = Behaviors.setup { context =>
    context.pipeToSelf(job) { k => auditor ! Audit(k.get); Go(k.get) }
    workers
  }
}

object Main extends Service {
  def play(role: List[String]): Unit = for (i <- 1 to 5) {
    val auditor = system.spawnAnonymous(Behaviors.ignore[Audit])
    system.spawnAnonymous(Front.transforming(auditor)) ! s"transformed/$i"
    system.spawnAnonymous(Front.intercepting(auditor)) ! Go(s"intercepted/$i")
    system.spawnAnonymous(Front.piping(auditor, Future(s"piped/$i")))
    for (flow <- List("transformed", "intercepted", "piped"))
      expect(s"$flow/$i", held = "audited", violated = "no-audit")
    Thread.sleep(200)
  }
}
