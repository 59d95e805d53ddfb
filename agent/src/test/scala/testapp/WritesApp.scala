package testapp

import java.util.concurrent.{Semaphore, TimeUnit}
import org.apache.pekko.actor.{Actor, ActorSystem, Props}
import org.apache.pekko.actor.typed.{ActorRef, Behavior}
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.persistence.PersistentActor
import org.apache.pekko.persistence.fsm.PersistentFSM
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import org.apache.pekko.persistence.typed.state.{scaladsl => state}
import scala.concurrent.duration._
import scala.concurrent.{Await, Future, Promise}
import scala.reflect.ClassTag

/**
 * Each scene persists the notes `SCENE/a` and `SCENE/b`, or only the first, and sends `SCENE/end`. A scene's name may end in a way by which
 * its callback leads to that send, with no record of its own.
 */
@scala.annotation.nowarn("cat=deprecation")
object WritesApp {
  private val ended = new Semaphore(0)
  private val snapshots = java.nio.file.Files.createTempDirectory(java.nio.file.Path.of("target"), "snapshots")
  private lazy val system = ActorSystem("writes", Scene.config(s"""
    pekko.persistence.journal.plugin = scripted-journal
    pekko.persistence.snapshot-store.plugin = "pekko.persistence.snapshot-store.local"
    pekko.persistence.snapshot-store.local.dir = "$snapshots""""))
  private lazy val sink = system.actorOf(Props(new Sink))
  private lazy val porter = system.actorOf(Props(new Porter))

  private class Sink extends Actor {
    def receive: Receive = { case _ => ended.release() }
  }

  private def note(scene: String, part: String) = Asker.note(s"$scene/$part")

  private class Porter extends Actor {
    def receive: Receive = { case scene: String => sink ! note(scene, "end") }
  }

  private def end(scene: String): Unit = {
    def send() = sink ! note(scene, "end")
    scene.split('-').last match {
      case "message" => porter ! scene
      case "timer" => system.scheduler.scheduleOnce(1.milli)(send())(system.dispatcher)
      case "future" => Future.unit.foreach(_ => send())(system.dispatcher)
      case "wait" => Await.result(Future(())(system.dispatcher), 1.minute); porter ! scene
      case _ => send()
    }
  }

  private def await(): Unit = require(ended.tryAcquire(60, TimeUnit.SECONDS))

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val started = (sink, porter)
    for (way <- List("", "-message", "-timer", "-future", "-wait")) {
      def play(name: String)(behavior: String => Behavior[AnyRef]): Unit = { system.spawn(behavior(name + way), name + way) ! "go"; await() }
      play("typed")(it => sourced(it, List(note(it, "a"))))
      play("all")(it => sourced(it, List(note(it, "a"), note(it, "b"))))
      play("snapshot")(it => sourced(it, List(note(it, "a"))).snapshotWhen((_, _, _) => true))
      play("state")(it => state.DurableStateBehavior[AnyRef, AnyRef](
        PersistenceId.ofUniqueId(it), "", (_, _) => state.Effect.persist[AnyRef](note(it, "a")).thenRun(_ => end(it))))
      for (scene <- List("goto", "stay")) { system.actorOf(Props(new Machine(scene + way)), scene + way) ! scene; await() }
      for (scene <- List("classic", "async", "deferred", "first", "second", "unnamed")) {
        system.actorOf(Props(new Classic(scene + way)), scene + way) ! scene
        await()
      }
    }
    askDuringWrite()
    stopBeforeDeferred()
  }

  private def sourced(scene: String, events: List[AnyRef]) = EventSourcedBehavior[AnyRef, AnyRef, String](
    PersistenceId.ofUniqueId(scene), "", (_, _) => Effect.persist(events).thenRun(_ => end(scene)), (state, _) => state)

  private class Classic(val persistenceId: String) extends PersistentActor {
    def receiveRecover: Receive = { case _ => }
    def receiveCommand: Receive = {
      case "classic" =>
        persist(note(persistenceId, "b"))(_ => ())
        persist(note(persistenceId, "a"))(_ => end(persistenceId))
      case "async" =>
        persistAsync(note(persistenceId, "a"))(_ => end(persistenceId))
        persistAsync(note(persistenceId, "b"))(_ => ())
      case "unnamed" =>
        persistAll(List("event", note(persistenceId, "b")))(event => if (event == "event") end(persistenceId))
      case scene @ ("first" | "second") =>
        val both = List(note(persistenceId, "a"), note(persistenceId, "b"))
        persistAll(both)(event => if (event == both(if (scene == "first") 0 else 1)) end(persistenceId))
      case "deferred" =>
        persist(note(persistenceId, "b"))(_ => ())
        defer("")(_ => end(persistenceId))
      case gate: Promise[_] =>
        persistAsync(gate.future)(_ => ())
        deferAsync(note("left", "a"))(_ => ())
        context.stop(self)
    }
    override def postStop(): Unit = { super.postStop(); ended.release() }
  }

  private case class Phase(identifier: String) extends PersistentFSM.FSMState

  /** Its events and its change of state are one write, with one callback for them all. */
  private class Machine(val persistenceId: String) extends PersistentFSM[Phase, String, Note] {
    def domainEventClassTag: ClassTag[Note] = ClassTag(classOf[Note])
    def applyEvent(event: Note, data: String): String = data
    startWith(Phase("open"), "")
    when(Phase("closed"))(PartialFunction.empty)
    when(Phase("open")) { case Event(scene, _) =>
      val next = if (scene == "goto") goto(Phase("closed")) else stay()
      next.applying(note(persistenceId, "a"), note(persistenceId, "b")).andThen(_ => end(persistenceId))
    }
  }

  /** The request is no step, and waits in persistence's own stash, as a replicated event does. */
  private def askDuringWrite(): Unit = {
    val gate = Promise[Unit]()
    val writer = system.spawn(sourced("gated", List(gate.future)), "gated")
    writer ! "go"
    val request = Class.forName("org.apache.pekko.persistence.typed.internal.EventSourcedBehaviorImpl$GetState")
    val asker = Asker.start(system, "stashed", _ => true, context =>
      writer ! request.getConstructor(classOf[ActorRef[_]]).newInstance(context.getSelf().toTyped[Any]).asInstanceOf[AnyRef])
    Thread.sleep(200)
    gate.success(())
    asker.await()
    await()
  }

  private def stopBeforeDeferred(): Unit = {
    system.actorOf(Props(new Classic("left"))) ! Promise[Unit]()
    await()
  }
}
