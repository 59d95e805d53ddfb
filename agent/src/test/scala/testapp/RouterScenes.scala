package testapp

import java.util.concurrent.LinkedBlockingQueue
import org.apache.pekko.actor.typed.{Behavior, SupervisorStrategy}
import org.apache.pekko.actor.typed.receptionist.{Receptionist, ServiceKey}
import org.apache.pekko.actor.typed.scaladsl.{ActorContext, Behaviors, Routers}
import org.apache.pekko.actor.typed.scaladsl.adapter._
import scala.concurrent.Future

/** Routers that the application's own set-up returns. */
final class RouterScenes(shared: Shared) {
  import shared._
  private val marks = new LinkedBlockingQueue[Note]
  private val worker = Behaviors.receiveMessage[Note] { _ => marks.add(mark()); Behaviors.same }

  def playAll(): Unit = {
    play("poolInSetUp")(routes(_ => Routers.pool(2)(worker)))
    play("groupInSetUp")(routes { context =>
      val key = ServiceKey[Note]("workers")
      context.system.receptionist ! Receptionist.Register(key, context.spawnAnonymous(worker))
      Routers.group(key)
    })
    play("supervisedPoolInSetUp")(routes(_ => KindsApp.underSupervisor(Routers.pool(2)(worker), SupervisorStrategy.restart)))
    play("poolWithMdc")(routes(_ => Behaviors.withMdc[Note](Map("pool" -> "workers"))(Routers.pool(2)(worker))))
    play("stashedBehindInterceptor") {
      val stashing = Behaviors.withStash[Note](1)(stash => Behaviors.receiveMessage { job =>
        if (stash.isFull) stash.unstashAll(Routers.pool(2)(worker)) else { stash.stash(job); Behaviors.same }
      })
      val order = Note.root("order")
      val front = system.spawnAnonymous(stashing.transformMessages[Note] { case _ => Note.root("job") })
      List(order, Note.root("open")).foreach(front ! _)
      Claims.causes(order, take(marks))
      Claims.received(order, 1)
    }
    def transforming = Routers.pool(2)(worker).transformMessages[Note] { case job => audit(job) }
    play("transformedPool")(audits(system.spawn(transforming, _) ! Note.root("job")))
    play("transformedPoolInSetUp")(audits(system.spawn(Behaviors.setup[Note](_ => transforming), _) ! Note.root("job")))
    play("pipedToPool")(audits(system.spawn(Behaviors.setup[Note] { context =>
      context.pipeToSelf(Future.unit)(_ => audit(Note.root("job")))
      Routers.pool(2)(worker)
    }, _)))
    play("wrappedForPool")(audits(system.spawn(Behaviors.withStash[Note](1) { stash =>
      Behaviors.receiveMessage(job => stash.stash(job).unstash(Routers.pool(2)(worker), 1, audit))
    }, _) ! Note.root("job")))
    play("raceThroughPool") {
      val pool = system.spawnAnonymous(Behaviors.setup[Note](_ => Routers.pool(2)(worker)))
      def route() = (step { val job = Note.root("job"); pool ! job; job }, take(marks))
      Claims.notBefore(route()._1, route()._2)
    }
  }

  private def audit(job: Note): Note = { marks.add(mark()); job }

  private def audits(start: String => Any): Unit = {
    val name = Scene.named("front")
    start(name)
    val audited = take(marks)
    Claims.sentBy(audited, name)
    Claims.sentByAnActor(audited)
    Claims.before(audited, take(marks))
  }

  private def routes(router: ActorContext[Note] => Behavior[Note]): Unit = {
    val name = Scene.named("router")
    val target = system.spawn(Behaviors.setup[Note] { context => marks.add(mark()); router(context) }, name)
    Claims.sentBy(take(marks), name)
    val job = Note.root("job")
    target ! job
    Claims.causes(job, take(marks))
    Claims.sent(job, 1)
    Claims.received(job, 1)
  }
}
