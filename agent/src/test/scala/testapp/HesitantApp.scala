package testapp

import java.util.concurrent.{CountDownLatch, Semaphore}
import org.apache.pekko.actor.{AbstractActorWithStash, Actor, ActorSystem, FSM, Props, Stash}
import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.{Behaviors, StashBuffer}
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import scala.io.StdIn
import scala.util.Try
import testlibrary.Guard

/** Actors with a stash, whose handlers block until the first line of input. Each one's name says what it then does. */
object HesitantApp {
  import Service._

  private val opened = new Semaphore(0)

  private object Service {
    val blocked = new Semaphore(0)
    val go = new CountDownLatch(1)

    def block(): Boolean = {
      blocked.release()
      go.await()
      true
    }
  }

  trait Policy { def apply(note: Note): Unit }

  class Deferring(stash: StashBuffer[Note]) extends Policy {
    def apply(note: Note): Unit = stash.stash(note)
  }

  class Classic extends Actor with Stash {
    def receive: Receive = {
      case note: Note if note.is("open") => unstashAll(); self ! "opened"; context.become { case "opened" => opened.release(); case _ => }
      case note: Note if note.is("stashes") => block(); stash()
      case note: Note if note.is("stashes-on-failure") =>
        Try { block(); sys.error("refused") }.recover { case _ => stash() }
      case note: Note if note.is("stashes-in-catch") =>
        try { block(); sys.error("refused") } catch { case _: RuntimeException => stash() }
      case note: Note if note.is("stashes-by-delegate") => block(); waiting(note)
      case note: Note if note.is("stashes-next-round") =>
        List(false, true).foreach { last =>
          if (last) stash()
          else block()
        }
      case note: Note if note.is("stashes-by-reflection") => block(); getClass.getMethod("stash").invoke(this)
      case note: Note if note.is("handles-and-calls-out") => block(); new Guard(() => ()).refuse()
      case note: Note if note.is("handles-with-lambdas") => block(); Some(note).map(_.id).foreach(id => s"$id")
      case note: Note if note.is("handles-and-recovers") => Try(block()).recover { case _: Error => false }
      case note: Note if note.is("stashed-first") => stash(); block()
      case note: Note if note.is("unsure-stashed-and-sends") => stash(); block(); self ! "loaded"
      case note: Note if note.is("unsure-handles") => if (!block()) stash()
      case note: Note if note.is("handles") => block()
      case note: Note if note.is("handles-and-becomes") =>
        block()
        context.become(waiting.orElse(receive))
        context.unbecome()
      case note: Note if note.is("handles-and-answers") => block(); self ! "loaded"; if (note.is("")) stash()
      case "loaded" =>
      case _ => stash()
    }

    def waiting: Receive = { case _ => stash() }
  }

  class Javaish extends AbstractActorWithStash {
    def createReceive() = receiveBuilder().matchAny {
      case note: Note if note.is("open") => opened.release()
      case note: Note if note.is("handles-in-builder") =>
        block()
        receiveBuilder().matchAny(_ => stash()).build()
      case _ => stash()
    }.build()
  }

  def typed: Behavior[Note] = Behaviors.withStash(1) { stash =>
    val policy: Policy = new Deferring(stash)
    val later = (note: Note) => stash.stash(note)
    def busy: Behavior[Note] = Behaviors.receiveMessage { note =>
      if (note.is("open")) opened.release() else stash.stash(note)
      Behaviors.same
    }
    Behaviors.receiveMessage {
      case note if note.is("open") => stash.unstashAll(Behaviors.receiveMessage { _ => opened.release(); Behaviors.same })
      case note if note.is("stashes-typed") => block(); stash.stash(note); Behaviors.same
      case note if note.is("stashes-by-interface") => block(); policy(note); Behaviors.same
      case note if note.is("stashes-by-function") => block(); later(note); Behaviors.same
      case note if note.is("stashes-in-set-up") => block(); Behaviors.setup { _ => stash.stash(note); Behaviors.same }
      case note if note.is("handles-and-turns-busy") => block(); busy
      case note => stash.stash(note); Behaviors.same
    }
  }

  def persistent(name: String): Behavior[Note] = {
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

  /** It has given a library a function that stashes. */
  class Guarded extends Actor with Stash {
    private val guard = new Guard(() => stash())

    def receive: Receive = {
      case note: Note if note.is("open") => unstashAll(); context.become { case _ => opened.release() }
      case _ => block(); guard.refuse()
    }
  }

  class Chained extends Actor with Stash {
    private def waiting: Receive = {
      case note: Note if note.is("open") => unstashAll(); context.become { case _ => opened.release() }
      case _ => stash()
    }

    def receive: Receive = ({ case note: Note if !note.is("open") && !block() => }: Receive).orElse(waiting)
  }

  class Machine extends FSM[String, Unit] with Stash {
    startWith("idle", ())
    when("idle") {
      case Event(note: Note, _) if note.is("open") => opened.release(); stay()
      case Event(note: Note, _) if note.is("handles-in-fsm") => block(); goto("idle")
      case _ => stash(); stay()
    }
  }

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val threads = "pekko.actor.default-dispatcher.fork-join-executor { parallelism-min = 32, parallelism-max = 32 }"
    val system = ActorSystem("hesitant", Scene.config(threads))
    val typedNames = "stashes-typed|.*-(interface|function|set-up|busy)"
    val actors = arguments.toList.map { name =>
      if (name.matches(typedNames)) system.spawn(typed, name).toClassic
      else if (name.endsWith("persistent")) system.spawn(persistent(name), name).toClassic
      else if (name.endsWith("library")) system.actorOf(Props(new Guarded), name)
      else if (name.endsWith("guard")) system.actorOf(Props(new Chained), name)
      else if (name.endsWith("fsm")) system.actorOf(Props(new Machine), name)
      else system.actorOf(if (name.endsWith("builder")) Props(new Javaish) else Props(new Classic), name)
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
