package testapp

import org.apache.pekko.persistence.journal.AsyncWriteJournal
import org.apache.pekko.persistence.{AtomicWrite, PersistentRepr}
import scala.concurrent.Future
import scala.util.Try

/** A journal that is empty, and fails every write. */
final class DownJournal extends AsyncWriteJournal {
  def asyncWriteMessages(all: Seq[AtomicWrite]): Future[Seq[Try[Unit]]] = Future.failed(new java.io.IOException("down"))
  def asyncDeleteMessagesTo(id: String, to: Long): Future[Unit] = Future.unit
  def asyncReplayMessages(id: String, from: Long, to: Long, max: Long)(each: PersistentRepr => Unit): Future[Unit] = Future.unit
  def asyncReadHighestSequenceNr(id: String, from: Long): Future[Long] = Future.successful(0L)
}
