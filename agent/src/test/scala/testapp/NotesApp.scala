package testapp

import java.util.concurrent.Semaphore
import java.util.concurrent.TimeUnit.SECONDS
import org.apache.pekko.actor.{AbstractActor, ActorSystem, Props}
import org.apache.pekko.actor.typed.{ActorRef, Behavior}
import org.apache.pekko.actor.typed.scaladsl.{AbstractBehavior, ActorContext, Behaviors}
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.persistence.AbstractPersistentActor
import org.apache.pekko.persistence.journal.Tagged
import org.apache.pekko.persistence.typed.{EventAdapter, EventSeq, PersistenceId}
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import org.apache.pekko.persistence.typed.state.{scaladsl => state}

/** Persists, leaves messages unhandled, sends and fails. */
object NotesApp {
  sealed trait Command
  final case class Money(cents: Long)
  final case class Order(id: String, price: Option[Money] = None) extends Command
  final case class Stray(id: String) extends Command
  final case class Placed(id: String)
  final case class Receipt(id: String)

  val done = new Semaphore(0)

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val system = ActorSystem("notes", Scene.config(""))
    val sink = system.spawn(Behaviors.ignore[Receipt], "sink")
    system.spawn(Shelves(classOf[Stock].getName), "stock")
    val actors = Seq(
      system.spawn(Cart(), "events"),
      system.spawn(Wallet(), "state"),
      system.actorOf(Props(new Book), "classic").toTyped[Command],
      system.spawn(Till(sink), "till"),
      system.actorOf(Props(new Fragile), "fragile").toTyped[Command])
    for (actor <- actors) {
      actor ! Stray("stray")
      actor ! Order("secret")
    }
    require(done.tryAcquire(actors.size + 1, 60, SECONDS))
  }
}

import NotesApp._

object Cart {
  def apply(): Behavior[Command] = Behaviors.setup { _ =>
    EventSourcedBehavior[Command, Placed, Unit](
      PersistenceId.ofUniqueId("events"),
      (),
      {
        case (_, Order(id, _)) => Effect.persist(Placed(id + "1"), Placed(id + "2")).thenRun(_ => done.release())
        case _                 => Effect.persist(Placed("single")).thenRun(_ => ())
      },
      (_, _) => ()).withTagger(_ => Set("tag")).eventAdapter(AsText)
  }

  object AsText extends EventAdapter[Placed, String] {
    def toJournal(event: Placed): String = event.id
    def manifest(event: Placed): String = ""
    def fromJournal(stored: String, manifest: String): EventSeq[Placed] = EventSeq.single(Placed(stored))
  }
}

object Shelves {
  def apply(className: String): Behavior[Command] = Behaviors.setup { context =>
    Class.forName(className).getConstructors.head.newInstance(context).asInstanceOf[Behavior[Command]]
  }
}

final class Stock(context: ActorContext[Command]) extends AbstractBehavior[Command](context) {
  done.release()
  def onMessage(message: Command): Behavior[Command] = this
}

object Wallet {
  def apply(): Behavior[Command] = Behaviors.setup { _ =>
    state.DurableStateBehavior[Command, Placed](
      PersistenceId.ofUniqueId("state"),
      Placed(""),
      {
        case (_, Order(id, _)) => state.Effect.persist(Placed(id)).thenRun(_ => done.release())
        case _                 => state.Effect.unhandled
      })
  }
}

// Scala's own actor traits leave the framework's package in method names, which rebranding misses.
final class Book extends AbstractPersistentActor {
  def persistenceId = "classic"
  def createReceiveRecover(): AbstractActor.Receive = receiveBuilder().build()
  def createReceive(): AbstractActor.Receive = receiveBuilder().`match`(classOf[Order], (order: Order) => {
    persist(Tagged(Placed(order.id), Set("tag")), (_: Tagged) => ())
    defer(Placed("deferred"))((_: Placed) => done.release())
  }).build()
}

object Till {
  def apply(sink: ActorRef[Receipt]): Behavior[Command] = Behaviors.receiveMessagePartial { case _: Order =>
    sink ! Receipt(here())
    done.release()
    Behaviors.same
  }

  def here(): String = "NotesApp.scala:" + new Throwable().getStackTrace()(1).getLineNumber
}

final class Fragile extends AbstractActor {
  def createReceive(): AbstractActor.Receive = receiveBuilder().`match`(classOf[Order], (_: Order) => {
    println("THROWN " + Till.here()); List.empty[Unit].head
  }).build()

  override def postRestart(reason: Throwable): Unit = done.release()
}
