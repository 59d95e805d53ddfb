import org.apache.pekko.actor._
import org.apache.pekko.persistence._
import org.apache.pekko.persistence.journal.AsyncWriteJournal
import org.apache.pekko.persistence.snapshot.SnapshotStore
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import org.apache.pekko.actor.typed.scaladsl.adapter._
import scala.concurrent.Future
import scala.util.Try

/** Hands on what a plugin was given, in the way that the key names. */
object Feed {
  def tell(k: String): Future[Unit] = k.takeWhile(_ != '-') match {
    case "direct" => Future.successful(Main.sink(k) ! Release(k))
    case "task" => Future(Main.sink(k) ! Release(k))(Main.blockingPool)
    case "callback" => Main.lookUp(20).map(_ => Main.sink(k) ! Release(k))(Main.dispatcher)
    case "actor" => Future.successful(Main.sink(k) ! Audit(k))
  }
}

class Sink extends Actor {
  def receive = { case Audit(k) => self ! Release(k) }
}

class TellingJournal extends AsyncWriteJournal {
  def asyncWriteMessages(writes: Seq[AtomicWrite]): Future[Seq[Try[Unit]]] =
    Feed.tell(writes.head.persistenceId).map(_ => Nil)(context.dispatcher)
  def asyncDeleteMessagesTo(id: String, to: Long) = Future.unit
  def asyncReplayMessages(id: String, from: Long, to: Long, max: Long)(replay: PersistentRepr => Unit) = Future.unit
  def asyncReadHighestSequenceNr(id: String, from: Long) = Future.successful(0L)
}

class TellingStore extends SnapshotStore {
  def saveAsync(metadata: SnapshotMetadata, snapshot: Any) = Feed.tell(metadata.persistenceId)
  def loadAsync(id: String, criteria: SnapshotSelectionCriteria) = Future.successful(None)
  def deleteAsync(metadata: SnapshotMetadata) = Future.unit
  def deleteAsync(id: String, criteria: SnapshotSelectionCriteria) = Future.unit
}

class Account(val persistenceId: String, before: () => Unit) extends PersistentActor {
  def receiveRecover = { case _ => }
  def receiveCommand = {
    case "write" => before(); persist("event")(_ => ())
    case "save" => before(); saveSnapshot("state")
  }
}

/** A plugin tells the application of each write. The writer has sent the Ack first, or, as in the control, not at all. */
object Main extends Case {
  override def settings = """
    pekko.persistence.journal.plugin = telling-journal
    pekko.persistence.snapshot-store.plugin = telling-store
    telling-journal.class = TellingJournal
    telling-store.class = TellingStore"""

  val sink = scala.collection.concurrent.TrieMap.empty[String, ActorRef]

  def play(): Unit = {
    for (way <- List("direct", "task", "callback", "actor"); writer <- List("write", "save", "typed"); paid <- List(false, !control).distinct) {
      val name = s"$way-$writer${if (paid) "" else "-unpaid"}"
      flow(name, held = if (paid) "paid" else "", violated = if (paid) "" else "paid") { (k, context) =>
        sink(k) = context.actorOf(Props(new Sink))
        val itsDock = dock()
        val before = () => if (paid) itsDock ! Ack(k)
        val account =
          if (writer != "typed") context.actorOf(Props(new Account(k, before)))
          else context.spawnAnonymous(EventSourcedBehavior[Any, String, Int](
            PersistenceId.ofUniqueId(k), 0, (_, _) => { before(); Effect.persist("event") }, (n, _) => n)).toClassic
        account ! writer
      }
    }
  }
}
