package testapp

import java.util.concurrent.{CountDownLatch, Semaphore}
import org.apache.pekko.actor.{Actor, ActorSystem, Props, Stash}
import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.{AbstractBehavior, ActorContext, Behaviors, StashBuffer}
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import scala.io.StdIn

/** Handlers and a set-up that block until the first line of input. Each actor's name says what it then does. */
object HesitantApp {
  private val blocked = new Semaphore(0)
  private val go = new CountDownLatch(1)
  private val opened = new Semaphore(0)

  private def block(): Unit = { blocked.release(); go.await() }

  class Classic extends Actor with Stash {
    def receive: Receive = {
      case note: Note if note.is("open") => unstashAll(); self ! "opened"; context.become { case "opened" => opened.release(); case _ => }
      case note: Note if note.is("stashes") => block(); stash()
      case note: Note if note.is("stashes-by-library") => block(); new java.beans.Statement(this, "stash", null).execute()
      case note: Note if note.is("stashes-first") => stash(); block()
      case note: Note if note.is("stashes-and-sends") => stash(); block(); self ! "loaded"
      case note: Note if note.is("handles") => block()
      case note: Note if note.is("handles-and-sends") => block(); context.system.eventStream.publish("loaded")
      case note: Note if note.is("handles-and-throws") => block(); throw new Planned
      case _ =>
    }
  }

  class Plain extends Actor {
    def receive: Receive = { case note: Note => if (note.is("open")) opened.release() else block() }
  }

  private def opening: Behavior[Note] = Behaviors.receiveMessage { _ => opened.release(); Behaviors.same }

  private def holding(stash: StashBuffer[Note], note: Note): Behavior[Note] = {
    stash.stash(note)
    Behaviors.receiveMessage(_ => stash.unstashAll(opening))
  }

  private def typed: Behavior[Note] = Behaviors.withStash(1) { stash =>
    Behaviors.receiveMessage { note => block(); if (note.is("stashes-typed")) holding(stash, note) else opening }
  }

  private def unprepared: Behavior[Note] = Behaviors.receiveMessage { note => block(); Behaviors.withStash(1)(holding(_, note)) }

  private def persistent(name: String): Behavior[Note] = {
    var open = false
    EventSourcedBehavior[Note, String, String](
      PersistenceId.ofUniqueId(name),
      "",
      (_, note) =>
        if (note.is("open")) { open = true; if (name.startsWith("handles")) opened.release(); Effect.unstashAll() }
        else if (open) { opened.release(); Effect.none }
        else if (note.is("handles-persistent")) { block(); Effect.persist("handled") }
        else { block(); Effect.stash() },
      (_, event) => event)
  }

  class Latecomer(context: ActorContext[Note]) extends AbstractBehavior[Note](context) {
    def onMessage(note: Note): Behavior[Note] = opening
  }

  /** Its code does not show which behavior it makes. */
  private def slowSetUp(make: ActorContext[Note] => Behavior[Note]): Behavior[Note] = Behaviors.setup { context =>
    context.system.toClassic.eventStream.publish(Note.root("early"))
    block()
    make(context)
  }

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val threads = "pekko.actor.default-dispatcher.fork-join-executor { parallelism-min = 20, parallelism-max = 20 }"
    val system = ActorSystem("hesitant", Scene.config(threads))
    val actors = arguments.toList.map { name =>
      if (name.endsWith("typed")) system.spawn(typed, name).toClassic
      else if (name.endsWith("unprepared")) system.spawn(unprepared, name).toClassic
      else if (name.endsWith("persistent")) system.spawn(persistent(name), name).toClassic
      else if (name == "set-up") system.spawn(slowSetUp(new Latecomer(_)), name).toClassic
      else system.actorOf(if (name == "plain") Props(new Plain) else Props(new Classic), name)
    }
    actors.foreach(actor => actor ! Note.root(actor.path.name))
    blocked.acquire(actors.size)
    system.deadLetters ! Note.root("afterwards")
    StdIn.readLine()
    go.countDown()
    actors.foreach(_ ! Note.root("open"))
    opened.acquire(actors.size)
    println("done")
    StdIn.readLine()
  }
}
