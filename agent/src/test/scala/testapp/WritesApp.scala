package testapp

import java.util.concurrent.{Semaphore, TimeUnit}
import org.apache.pekko.actor.{Actor, ActorSystem, Props}
import org.apache.pekko.actor.typed.{ActorRef, Behavior}
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.persistence.PersistentActor
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import org.apache.pekko.persistence.typed.state.{scaladsl => state}
import scala.concurrent.Promise

/** Each scene persists the notes `SCENE/a` and `SCENE/b`, or only the first, and sends `SCENE/end`. */
object WritesApp {
  private val ended = new Semaphore(0)
  private val snapshots = java.nio.file.Files.createTempDirectory(java.nio.file.Path.of("target"), "snapshots")
  private lazy val system = ActorSystem("writes", Scene.config(s"""
    pekko.persistence.journal.plugin = scripted-journal
    pekko.persistence.snapshot-store.plugin = "pekko.persistence.snapshot-store.local"
    pekko.persistence.snapshot-store.local.dir = "$snapshots""""))
  private lazy val sink = system.actorOf(Props(new Sink))

  private class Sink extends Actor {
    def receive: Receive = { case _ => ended.release() }
  }

  private def note(scene: String, part: String) = Asker.note(s"$scene/$part")

  private def end(scene: String): Unit = sink ! note(scene, "end")

  private def await(): Unit = require(ended.tryAcquire(60, TimeUnit.SECONDS))

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    def play(scene: String, behavior: Behavior[AnyRef]): Unit = { system.spawn(behavior, scene) ! "go"; await() }
    play("typed", sourced("typed", List(note("typed", "a"))))
    play("all", sourced("all", List(note("all", "a"), note("all", "b"))))
    play("snapshot", sourced("snapshot", List(note("snapshot", "a"))).snapshotWhen((_, _, _) => true))
    play("state", state.DurableStateBehavior[AnyRef, AnyRef](
      PersistenceId.ofUniqueId("state"), "", (_, _) => state.Effect.persist[AnyRef](note("state", "a")).thenRun(_ => end("state"))))
    for (scene <- List("classic", "deferred", "first", "second")) { system.actorOf(Props(new Classic(scene)), scene) ! scene; await() }
    askDuringWrite()
    stopBeforeDeferred()
  }

  private def sourced(scene: String, events: List[AnyRef]) = EventSourcedBehavior[AnyRef, AnyRef, String](
    PersistenceId.ofUniqueId(scene), "", (_, _) => Effect.persist(events).thenRun(_ => end(scene)), (state, _) => state)

  private class Classic(val persistenceId: String) extends PersistentActor {
    def receiveRecover: Receive = { case _ => }
    def receiveCommand: Receive = {
      case "classic" =>
        persist(note("classic", "b"))(_ => ())
        persist(note("classic", "a"))(_ => end("classic"))
      case scene @ ("first" | "second") =>
        val both = List(note(persistenceId, "a"), note(persistenceId, "b"))
        persistAll(both)(event => if (event == both(if (scene == "first") 0 else 1)) end(persistenceId))
      case "deferred" =>
        persist(note("deferred", "b"))(_ => ())
        defer("")(_ => end("deferred"))
      case gate: Promise[_] =>
        persistAsync(gate.future)(_ => ())
        deferAsync(note("left", "a"))(_ => ())
        context.stop(self)
    }
    override def postStop(): Unit = { super.postStop(); ended.release() }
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
