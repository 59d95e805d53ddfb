package testapp

import java.util.concurrent.LinkedBlockingQueue
import org.apache.pekko.actor.{ActorSystem, Props}
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.pattern.CircuitBreaker
import org.apache.pekko.persistence.journal.AsyncWriteJournal
import org.apache.pekko.persistence.snapshot.SnapshotStore
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import org.apache.pekko.persistence._
import scala.concurrent.duration._
import scala.concurrent.{Future, Promise}
import scala.util.Try

/** The framework's own work around a write has no set-up, but a plugin's keeps its past. */
final class WriteScenes(shared: Shared) {
  import shared._
  private val marks = new LinkedBlockingQueue[Note]

  def playAll(): Unit = {
    val writing = ActorSystem("writing", Scene.config(s"""
      guarded-journal.class = "${classOf[GuardedJournal].getName}"
      telling-store.class = "${classOf[TellingStore].getName}""""))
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
    followsWriter(writing)
  }

  /** What a plugin tells the application comes after the request's step, and after no other request. */
  private def followsWriter(writing: ActorSystem): Unit = {
    val pool = system.dispatcher
    val told = Promise[Unit]()
    val ways = Seq[(String, () => Future[Unit])](
      "direct" -> (() => Future.successful(marks.put(mark()))),
      "task" -> (() => Future(marks.put(mark()))(pool)),
      "callback" -> (() => GuardedJournal.ready.map(_ => marks.put(mark()))(pool)),
      "nested" -> (() => Future.unit.flatMap(_ => Future(marks.put(mark()))(pool))(pool)))
    def request(kind: String, work: () => Future[Unit]): (Note, Note) = {
      GuardedJournal.instead = Some(work)
      val asked = new LinkedBlockingQueue[Note]
      writing.actorOf(Props(new Requester(kind, () => asked.put(mark())))) ! Note.root("go")
      (take(asked), take(marks))
    }
    for (kind <- Seq("write", "save"); (way, work) <- ways) play(s"pluginFollows-$kind-$way") {
      val (first, _) = request(kind, work)
      val (second, sent) = request(kind, work)
      Claims.before(second, sent)
      Claims.cannotBeBefore(first, sent)
    }
    play("pluginCompletesPromise") {
      step(told.future.foreach(_ => marks.put(mark()))(pool))
      val (asked, sent) = request("write", () => Future.successful(told.success(())))
      Claims.before(asked, sent)
    }
  }
}

/** It keeps nothing. Each write waits for a future, perhaps through a circuit breaker of its own. */
final class GuardedJournal extends AsyncWriteJournal {
  private val guard = CircuitBreaker(context.system.scheduler, 5, 1.minute, 1.minute)

  def asyncWriteMessages(writes: Seq[AtomicWrite]): Future[Seq[Try[Unit]]] =
    GuardedJournal.instead match {
      case Some(work) => work().map(_ => Nil)(context.dispatcher)
      case None =>
        (if (GuardedJournal.guarded) guard.withCircuitBreaker(GuardedJournal.ready) else GuardedJournal.ready)
          .map { _ => GuardedJournal.onWrite(); Nil }(context.dispatcher)
    }
  def asyncDeleteMessagesTo(id: String, to: Long): Future[Unit] = Future.unit
  def asyncReplayMessages(id: String, from: Long, to: Long, max: Long)(replay: PersistentRepr => Unit): Future[Unit] = Future.unit
  def asyncReadHighestSequenceNr(id: String, from: Long): Future[Long] = Future.successful(0L)
}

object GuardedJournal {
  @volatile var ready: Future[Unit] = Future.unit
  @volatile var guarded = false
  @volatile var onWrite: () => Unit = () => ()
  @volatile var instead: Option[() => Future[Unit]] = None
}

final class TellingStore extends SnapshotStore {
  def saveAsync(metadata: SnapshotMetadata, snapshot: Any): Future[Unit] = GuardedJournal.instead.get()
  def loadAsync(id: String, criteria: SnapshotSelectionCriteria): Future[Option[SelectedSnapshot]] = Future.successful(None)
  def deleteAsync(metadata: SnapshotMetadata): Future[Unit] = Future.unit
  def deleteAsync(id: String, criteria: SnapshotSelectionCriteria): Future[Unit] = Future.unit
}

/** Asks the journal to write, or the store to save. */
final class Requester(kind: String, first: () => Unit) extends PersistentActor {
  def persistenceId: String = self.path.name
  override def journalPluginId: String = "guarded-journal"
  override def snapshotPluginId: String = "telling-store"
  def receiveRecover: Receive = { case _ => }
  def receiveCommand: Receive = {
    case _: Note =>
      first()
      if (kind == "write") persist("event")(_ => ()) else saveSnapshot("state")
  }
}
