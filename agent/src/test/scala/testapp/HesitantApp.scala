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

  class Deferral(stash: Stash) extends Runnable {
    def run(): Unit = stash.stash()
  }

  class Postponer(actor: Lender) {
    def guard(): Guard = new Guard(() => actor.postpone())
  }

  abstract class Opens extends Actor with Stash {
    def work(note: Note): Unit
    def receive: Receive = {
      case note: Note if note.is("open") => unstashAll(); context.become { case _ => opened.release() }
      case note: Note => work(note)
    }
  }

  class Lender extends Actor with Stash {
    private val guard = new Postponer(this).guard()
    def postpone(): Unit = stash()
    def receive: Receive = {
      case note: Note if note.is("open") => unstashAll(); context.become { case _ => opened.release() }
      case _ => block(); guard.refuse()
    }
  }

  def byName(name: String): Props = Props(name match {
    case "stashes-through-helper" => new Lender
    case "stashes-through-named-class" => new ByNamedClass
    case "stashes-through-new-class" => new ByNewClass
    case "stashes-through-itself" => new ByItself
    case "stashes-through-name" => new ByName
    case "stashes-through-old-name" => new ByOldName
    case "stashes-through-jdk" => new ByJdk
    case "stashes-through-table" => new ByTable
    case "stashes-through-recovery" => new ByRecovery
    case "handles-through-library" => new Bystander
  })

  class ByNamedClass extends Opens {
    private val guard = new Guard(new Deferral(this))
    def work(note: Note): Unit = { block(); guard.refuse() }
  }

  class NewDeferral(stash: Stash) extends Runnable {
    def run(): Unit = stash.stash()
  }

  class ByNewClass extends Opens {
    def work(note: Note): Unit = { block(); new Guard(new NewDeferral(this)).refuse() }
  }

  class ByItself extends Opens with Runnable {
    private val guard = new Guard(this)
    def run(): Unit = stash()
    def work(note: Note): Unit = { block(); guard.refuse() }
  }

  class ByName extends Opens {
    def work(note: Note): Unit = { block(); new java.beans.Statement(this, "stash", null).execute() }
  }

  class ByOldName extends Opens {
    private val call = new java.beans.Statement(this, "stash", null)
    def work(note: Note): Unit = { block(); call.execute() }
  }

  class ByJdk extends Opens {
    private val later: java.util.function.Consumer[Note] = _ => stash()
    def work(note: Note): Unit = { block(); java.util.Optional.of(note).ifPresent(later) }
  }

  class ByTable extends Opens {
    private val handlers = Map[Boolean, Note => Unit](true -> (_ => stash()))
    def work(note: Note): Unit = handlers(block())(note)
  }

  class ByRecovery extends Opens {
    private val later: PartialFunction[Throwable, Unit] = { case _ => stash() }
    def work(note: Note): Unit = Try { block(); sys.error("refused") }.recover(later)
  }

  /** It calls a library, and logs itself. Only a child of its own has a callback that stashes. */
  class Bystander extends Actor with Stash with AutoCloseable {
    private val guard = new Guard(() => ())
    def child(): Props = Props(new ByNamedClass)
    def postpone(): Unit = stash()
    def close(): Unit = ()
    def receive: Receive = {
      case note: Note if note.is("open") => opened.release()
      case note: Note if note.is("handles-through-library") =>
        block()
        org.slf4j.LoggerFactory.getLogger(getClass).debug("{}", this)
        guard.refuse()
      case _ => postpone()
    }
  }

  /** A command handler with a class of its own, which no library calls. */
  class Commands extends ((String, Note) => Effect[String, String]) {
    def apply(state: String, note: Note): Effect[String, String] =
      if (note.is("open")) { opened.release(); Effect.none }
      else if (note.is("handles-in-named-function")) { block(); new Guard(() => ()).refuse(); Effect.none }
      else Effect.stash()
  }

  /** Its stash and its library are given to it by another class. */
  object Wired {
    def apply(stash: StashBuffer[Note], held: Array[Note], guard: Guard): Behavior[Note] = Behaviors.receiveMessage {
      case note if note.is("open") => stash.unstashAll(Behaviors.receiveMessage { _ => opened.release(); Behaviors.same })
      case note => held(0) = note; block(); guard.refuse(); Behaviors.same
    }
  }

  object Wiring {
    def apply(): Behavior[Note] = Behaviors.withStash(1) { stash =>
      val held = new Array[Note](1)
      Wired(stash, held, new Guard(() => stash.stash(held(0))))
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
    val threads = "pekko.actor.default-dispatcher.fork-join-executor { parallelism-min = 40, parallelism-max = 40 }"
    val system = ActorSystem("hesitant", Scene.config(threads))
    val typedNames = "stashes-typed|.*-(interface|by-function|set-up|busy)"
    val actors = arguments.toList.map { name =>
      if (name.matches(typedNames)) system.spawn(typed, name).toClassic
      else if (name.endsWith("named-function"))
        system.spawn(EventSourcedBehavior[Note, String, String](PersistenceId.ofUniqueId(name), "", new Commands, (_, event) => event), name).toClassic
      else if (name.endsWith("wiring")) system.spawn(Wiring(), name).toClassic
      else if (name.contains("through")) system.actorOf(byName(name), name)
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
