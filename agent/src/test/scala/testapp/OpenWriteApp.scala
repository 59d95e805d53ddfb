package testapp

import java.util.concurrent.Semaphore
import org.apache.pekko.actor.{ActorSystem, Props}
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.persistence.journal.AsyncWriteJournal
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import org.apache.pekko.persistence.{AtomicWrite, PersistentActor, PersistentRepr}
import scala.concurrent.{Await, Future}
import scala.concurrent.duration._
import scala.util.Try

/** Exits once its journal has a write. The arguments are the kind of actor, and whether the journal `answers`. */
object OpenWriteApp {
  val ready = new Semaphore(0)

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val journal = s"""pekko.persistence.journal.plugin = mute, mute.circuit-breaker.call-timeout = 1h, mute.class = "${classOf[MuteJournal].getName}""""
    val system = ActorSystem("open", Scene.config(s"$journal, pekko.jvm-shutdown-hooks = off"))
    def typed = EventSourcedBehavior[String, String, Unit](
      PersistenceId.ofUniqueId("typed"), (), (_, event) => Effect.persist(event).thenRun(_ => ready.release()), (_, _) => ())
    def classic = new PersistentActor {
      def persistenceId = "classic"
      def receiveRecover = { case _ => }
      def receiveCommand = { case event => persist(event)(_ => ready.release()) }
    }
    val actor = if (arguments(0) == "typed") system.spawnAnonymous(typed).toClassic else system.actorOf(Props(classic))
    actor ! arguments(1)
    ready.acquire()
    if (arguments(0) == "stopped") Await.ready(system.terminate(), 60.seconds)
  }
}

final class MuteJournal extends AsyncWriteJournal {
  def asyncWriteMessages(all: Seq[AtomicWrite]): Future[Seq[Try[Unit]]] =
    if (all.head.payload.head.payload == "answers") Future.successful(Nil) else { OpenWriteApp.ready.release(); Future.never }
  def asyncDeleteMessagesTo(id: String, to: Long): Future[Unit] = Future.unit
  def asyncReplayMessages(id: String, from: Long, to: Long, max: Long)(each: PersistentRepr => Unit): Future[Unit] = Future.unit
  def asyncReadHighestSequenceNr(id: String, from: Long): Future[Long] = Future.successful(0L)
}
