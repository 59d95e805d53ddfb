package testapp

import org.apache.pekko.persistence.journal.AsyncWriteJournal
import org.apache.pekko.persistence.{AtomicWrite, PersistentRepr}
import scala.concurrent.Future
import scala.util.Try

/** A journal that keeps nothing, and works on the one thread that plugins have by default. */
final class PinnedJournal extends AsyncWriteJournal {
  import context.dispatcher

  def asyncWriteMessages(all: Seq[AtomicWrite]): Future[Seq[Try[Unit]]] = Future(Nil)
  def asyncDeleteMessagesTo(id: String, to: Long): Future[Unit] = Future.unit
  def asyncReplayMessages(id: String, from: Long, to: Long, max: Long)(each: PersistentRepr => Unit): Future[Unit] = Future(())
  def asyncReadHighestSequenceNr(id: String, from: Long): Future[Long] = Future(0L)
}
