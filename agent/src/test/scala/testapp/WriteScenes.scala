package testapp

import java.util.concurrent.LinkedBlockingQueue
import org.apache.pekko.actor.ActorSystem
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.pattern.CircuitBreaker
import org.apache.pekko.persistence.journal.AsyncWriteJournal
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import org.apache.pekko.persistence.{AtomicWrite, PersistentRepr}
import scala.concurrent.duration._
import scala.concurrent.{Future, Promise}
import scala.util.Try

/** The framework's own work around a write has no set-up, but a plugin's keeps its past. */
final class WriteScenes(shared: Shared) {
  import shared._
  private val marks = new LinkedBlockingQueue[Note]

  def playAll(): Unit = {
    val writing = ActorSystem("writing", Scene.config(s"""guarded-journal.class = "${classOf[GuardedJournal].getName}""""))
    val account = writing.spawn(
      EventSourcedBehavior[Note, String, String](
        PersistenceId.ofUniqueId("guarded"),
        "state",
        (_, _) => Effect.persist[String, String]("event"),
        (state, _) => state).withJournalPluginId("guarded-journal"),
      Scene.named("guarded"))
    GuardedJournal.onWrite = () => marks.put(mark())
    def write(guarded: Boolean): Unit = {
      val ready = Promise[Unit]()
      val before = step { val sent = mark(); ready.success(()); sent }
      GuardedJournal.ready = ready.future
      GuardedJournal.guarded = guarded
      account ! Note.root("write")
      Claims.before(before, take(marks))
    }
    play("pluginsCallback")(write(guarded = false))
    play("pluginsOwnBreaker")(write(guarded = true))
  }
}

/** It keeps nothing. Each write waits for a future, perhaps through a circuit breaker of its own. */
final class GuardedJournal extends AsyncWriteJournal {
  private val guard = CircuitBreaker(context.system.scheduler, 5, 1.minute, 1.minute)

  def asyncWriteMessages(writes: Seq[AtomicWrite]): Future[Seq[Try[Unit]]] =
    (if (GuardedJournal.guarded) guard.withCircuitBreaker(GuardedJournal.ready) else GuardedJournal.ready)
      .map { _ => GuardedJournal.onWrite(); Nil }(context.dispatcher)
  def asyncDeleteMessagesTo(id: String, to: Long): Future[Unit] = Future.unit
  def asyncReplayMessages(id: String, from: Long, to: Long, max: Long)(replay: PersistentRepr => Unit): Future[Unit] = Future.unit
  def asyncReadHighestSequenceNr(id: String, from: Long): Future[Long] = Future.successful(0L)
}

object GuardedJournal {
  @volatile var ready: Future[Unit] = Future.unit
  @volatile var guarded = false
  @volatile var onWrite: () => Unit = () => ()
}
