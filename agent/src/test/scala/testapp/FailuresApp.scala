package testapp

import java.util.concurrent.Semaphore
import java.util.concurrent.TimeUnit.SECONDS
import org.apache.pekko.actor.{AbstractActor, Actor, ActorRef, ActorSystem, Props}
import org.apache.pekko.actor.typed.{Behavior, PostStop, SupervisorStrategy}
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.persistence.AbstractPersistentActor
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import org.apache.pekko.testkit.TestActorRef
import scala.util.Try
import scala.util.control.ControlThrowable

/** Throws what no supervisor catches, from each place where an actor's code runs. Each actor is named for its place. */
object FailuresApp {
  private val FailAtOnce = Set("constructor", "props", "preStart", "setUp")
  private val uncaught = new Semaphore(0)

  /** The thread's own handler would end the JVM. */
  def fatal(error: Throwable = new NoClassDefFoundError, whenUncaught: () => Unit = () => uncaught.release()): Nothing = {
    Thread.currentThread.setUncaughtExceptionHandler((_, _) => whenUncaught())
    throw error
  }

  private def go(actor: ActorRef): Unit = {
    if (!FailAtOnce(actor.path.name)) actor ! "go"
    require(uncaught.tryAcquire(60, SECONDS), actor.path.name)
  }

  private def restartWithChildren(system: ActorSystem): Unit = {
    val parent = Behaviors.setup[String] { context =>
      for (_ <- 1 to 3) context.spawnAnonymous(Behaviors.ignore[String])
      Behaviors.receiveMessage { message => require(message == "go"); uncaught.release(); Behaviors.same }
    }
    val actor = system.spawn(KindsApp.underSupervisor(parent, SupervisorStrategy.restart), "parent")
    actor ! "fail"
    go(actor.toClassic)
  }

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val system = ActorSystem("failures", Scene.config(""))
    def typed(name: String)(behavior: Behavior[String]): Unit = go(system.spawn(behavior, name).toClassic)
    def persistent(name: String)(effect: => Effect[String, Unit], applied: => Unit): Unit =
      typed(name)(Behaviors.setup(_ => EventSourcedBehavior[String, String, Unit](PersistenceId.ofUniqueId(name), (), (_, _) => effect, (_, _) => applied)))

    restartWithChildren(system)
    for (place <- List("handler", "memory", "control", "constructor", "preStart", "postStop", "postRestart", "bothRestarts"))
      go(system.actorOf(Props(new Doomed(place)), place))
    go(system.actorOf(Props[Actor](fatal(): Actor), "props"))
    go(system.actorOf(Props(new DoomedWriter), "callback"))
    if (!Scene.skips("testActorRef")) Try(TestActorRef[Actor](Props(new Doomed("direct")), "direct")(system).receive("go"))

    typed("typedHandler")(Behaviors.receiveMessage(_ => fatal()))
    typed("setUp")(Behaviors.setup(_ => fatal()))
    typed("signal")(Behaviors.receiveMessage[String](_ => Behaviors.stopped).receiveSignal { case (_, PostStop) => fatal() })
    typed("adapter")(Behaviors.receive { (context, _) => context.messageAdapter[Integer](_ => fatal()) ! 1; Behaviors.same })
    typed("unstashed")(Behaviors.withStash(1)(stash =>
      Behaviors.receiveMessage(message => stash.stash(message).unstashAll(Behaviors.receiveMessage(_ => fatal())))))
    persistent("command")(fatal(), ())
    persistent("event")(Effect.persist("event"), fatal())
    persistent("thenRun")(Effect.persist[String, Unit]("event").thenRun(_ => fatal()), ())
  }
}

final class Doomed(place: String) extends AbstractActor {
  import FailuresApp.fatal
  if (place == "constructor") fatal()
  override def preStart(): Unit = if (place == "preStart") fatal()
  override def postStop(): Unit =
    if (place == "postStop") fatal() else if (place == "bothRestarts") throw new IllegalArgumentException
  override def postRestart(reason: Throwable): Unit = fatal()
  def createReceive(): AbstractActor.Receive = receiveBuilder().matchAny(_ => place match {
    case "handler"  => fatal()
    case "memory"   => fatal(new OutOfMemoryError)
    case "control"  => fatal(new Break)
    case "postStop" => getContext().stop(getSelf())
    case _          => throw new IllegalStateException
  }).build()
}

final class Break extends ControlThrowable

final class DoomedWriter extends AbstractPersistentActor {
  def persistenceId = "callback"
  def createReceiveRecover(): AbstractActor.Receive = receiveBuilder().build()
  def createReceive(): AbstractActor.Receive =
    receiveBuilder().matchAny(_ => persist("event", (_: String) => FailuresApp.fatal(): Unit)).build()
}
