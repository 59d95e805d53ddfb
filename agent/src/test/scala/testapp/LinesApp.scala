package testapp

import java.util.concurrent.{CompletableFuture, Semaphore}
import java.util.concurrent.TimeUnit.SECONDS
import org.apache.pekko.actor.{AbstractActor, ActorRef => ClassicRef, ActorSystem, Props}
import org.apache.pekko.actor.typed.{ActorRef, Behavior}
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.pattern.{pipe, Patterns}
import org.apache.pekko.persistence.AbstractPersistentActor
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import org.apache.pekko.stream.scaladsl.{Sink, Source}
import org.apache.pekko.util.Timeout
import scala.concurrent.Future
import scala.concurrent.duration._
import scala.util.Try

/** Sends and persists in many ways. Each message's id is the line that has asked for it. */
object LinesApp {
  final case class Said(id: String, way: String)
  final case class Kept(id: String, way: String)
  case object Go

  val heard = new Semaphore(0)
  val Flood = 1000

  def here(): String = "LinesApp.scala:" + new Throwable().getStackTrace()(1).getLineNumber

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val system = ActorSystem("lines", Scene.config(""))
    val sink = system.spawn(Behaviors.receiveMessage[Said] { _ => heard.release(); Behaviors.same }, "sink")
    sink ! Said(here(), "root")
    system.actorOf(Props(new ClassicTeller(sink.toClassic))) ! Go
    system.spawn(TypedTeller(sink), "typed") ! Go
    system.spawn(TypedWriter(sink), "writer") ! Go
    system.actorOf(Props(new ClassicWriter(sink.toClassic))) ! Go
    require(heard.tryAcquire(31 + Flood, 60, SECONDS))
  }
}

import LinesApp._

final class ClassicTeller(sink: ClassicRef) extends AbstractActor {
  def createReceive(): AbstractActor.Receive = receiveBuilder().matchAny { _ =>
    val system = getContext().getSystem()
    import system.dispatcher
    sink.tell(Said(here(), "tell"), getSelf())
    sink.forward(Said(here(), "forward"))(getContext())
    getContext().actorSelection(sink.path).tell(Said(here(), "selection"), getSelf())
    Patterns.ask(sink, Said(here(), "ask"), 60000)
    Future(()).foreach(_ => sink ! Said(here(), "callback"))
    CompletableFuture.supplyAsync(() => 1).thenAccept(_ => sink ! Said(here(), "stage"))
    val (result, stage) = (Said(here(), "pipeTo"), Said(here(), "pipedStage")); Future(result).pipeTo(sink); Patterns.pipe(CompletableFuture.completedFuture(stage), dispatcher).to(sink)
    system.scheduler.scheduleOnce(1.milli, sink, Said(here(), "scheduleOnce"))
    Source.single(Said("", "unwoven")).runWith(Sink.actorRef(sink, Said("", "unwoven"), identity))(org.apache.pekko.stream.Materializer(system))
    classOf[ClassicRef].getMethod("tell", classOf[Object], classOf[ClassicRef]).invoke(sink, Said(here(), "indirect"), getSelf())
    Helper.tell(sink, here())
    Future(()).foreach(_ => Helper.tell(sink, here()))
    for (_ <- 1 to Flood) sink ! Said(here(), "flood")
    sink ! Said(here(), "afterFlood")
    Try(sink.tell(null, getSelf()))
  }.build()
}

object Helper {
  def tell(sink: ClassicRef, caller: String): Unit =
    List(sink).foreach(_ ! Said(s"${here()} from $caller", "helper"))
}

object TypedTeller {
  private def idle: Behavior[Said] = Behaviors.setup { context =>
    context.setReceiveTimeout(1.milli, Said(here(), "receiveTimeout"))
    Behaviors.receiveMessage { _ => heard.release(); Behaviors.stopped }
  }
  def apply(sink: ActorRef[Said]): Behavior[Any] = Behaviors.setup { context =>
    implicit val patience: Timeout = 1.minute
    sink ! Said(here(), "setUp")
    Behaviors.withTimers { timers =>
      Behaviors.receiveMessage {
        case said: Said =>
          heard.release()
          Behaviors.same
        case _ =>
          context.ask[Said, Any](sink, _ => Said(here(), "contextAsk"))(_ => "unanswered")
          context.pipeToSelf(Future.successful(Said(here(), "pipedMessage")))(_.get)
          context.pipeToSelf(Future.successful(here()))(line => Said(line.get, "pipedValue"))
          timers.startSingleTimer(Said(here(), "timer"), 1.milli)
          val asked = Said(here(), "askThatTells"); context.ask[Said, Any](sink, _ => { sink ! Said(here(), "aside"); asked })(_ => "unanswered")
          context.watchWith(context.spawnAnonymous(Behaviors.stopped[Any]), Said(here(), "watchWith"))
          context.spawnAnonymous(idle)
          Behaviors.same
      }
    }
  }
}

object TypedWriter {
  private def sideSends(sink: ActorRef[Said]): Unit = {
    sink ! Said(here(), "insideReply")
    Future.unit.foreach(_ => sink ! Said(here(), "inlineCallback"))(scala.concurrent.ExecutionContext.parasitic)
  }
  def apply(sink: ActorRef[Said]): Behavior[Any] =
    EventSourcedBehavior[Any, Kept, Unit](
      PersistenceId.ofUniqueId("lines"),
      (),
      (_, _) => {
        val written = Effect.persist[Kept, Unit](List(Kept(here(), "typed"), Kept(here(), "typed")))
        val told = written.thenRun((_: Unit) => sink ! Said(here(), "thenRun"))
        val reply = Said(here(), "thenReply"); told.thenReply(sink) { _ => sideSends(sink); reply }
      },
      (_, _) => ())
}

final class ClassicWriter(sink: ClassicRef) extends AbstractPersistentActor {
  def persistenceId = "classicLines"
  def createReceiveRecover(): AbstractActor.Receive = receiveBuilder().build()
  def createReceive(): AbstractActor.Receive = receiveBuilder().matchAny { _ =>
    persist(Kept(here(), "classic"), (_: Kept) => sink ! Said(here(), "persisted"))
    persistAllAsync(java.util.List.of(Kept(here(), "classicAll"), Kept(here(), "classicAll")), (_: Kept) => ())
    defer(())(_ => sink ! Said(here(), "deferred"))
  }.build()
}
