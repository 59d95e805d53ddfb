import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.persistence.journal.AsyncWriteJournal
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import org.apache.pekko.persistence.{AtomicWrite, PersistentRepr}
import scala.collection.concurrent.TrieMap
import scala.concurrent.duration._
import scala.concurrent.{Await, Future}

/** A plugin that is not in Pekko's packages. Like most, it runs its futures on the dispatcher that it is given. */
class OwnJournal extends AsyncWriteJournal {
  import context.dispatcher
  private val rows = TrieMap.empty[String, Vector[PersistentRepr]]
  private def of(id: String) = rows.getOrElse(id, Vector.empty)
  def asyncWriteMessages(writes: Seq[AtomicWrite]) = Future { writes.foreach(it => rows(it.persistenceId) = of(it.persistenceId) ++ it.payload); Nil }
  def asyncDeleteMessagesTo(id: String, to: Long) = Future.unit
  def asyncReplayMessages(id: String, from: Long, to: Long, max: Long)(replay: PersistentRepr => Unit) = Future(of(id).foreach(replay))
  def asyncReadHighestSequenceNr(id: String, from: Long) = Future(of(id).size.toLong)
}

/**
 * One actor sends the ack, and starts a persistent actor. Later another starts a second one, with another id, which
 * releases. They share only the journal. The control gives the journal a dispatcher with several threads.
 */
object Main extends Case {
  private val dispatcherOfPlugins = if (control) "pekko.actor.default-dispatcher" else "pekko.persistence.dispatchers.default-plugin-dispatcher"
  override def settings = s"""
    own-journal { class = OwnJournal, plugin-dispatcher = "$dispatcherOfPlugins" }
    jdbc-journal.plugin-dispatcher = "$dispatcherOfPlugins"
    pekko.persistence.journal.plugin = jdbc-journal
    jdbc-journal.slick { profile = "slick.jdbc.H2Profile$$", db { url = "jdbc:h2:mem:journal;DB_CLOSE_DELAY=-1;DATABASE_TO_UPPER=false", driver = org.h2.Driver, numThreads = 5, maxConnections = 5, minConnections = 1 } }
    """

  def play(): Unit = {
    Await.result(org.apache.pekko.persistence.jdbc.testkit.scaladsl.SchemaUtils.createIfNotExists(), 60.seconds)
    for (journal <- List("own-journal", "jdbc-journal", "pekko.persistence.journal.inmem")) {
      def account(id: String, done: => Unit) = system.spawnAnonymous(
        EventSourcedBehavior[String, String, Int](PersistenceId.ofUniqueId(id), 0, (_, command) => Effect.persist(command).thenRun(_ => done), (n, _) => n + 1)
          .withJournalPluginId(journal))
      account(s"warm-up $journal", ()) ! "open"
      Thread.sleep(3000)
      flow(journal) { (k, _) => dock() ! Ack(k); account(s"payment $k", ()) ! "book" }
      Thread.sleep(1000)
      flow(journal, held = "unpaid", violated = "paid") { (k, _) => val gate = dock(); account(s"dock $k", gate ! Release(k)) ! "free" }
    }
  }
}
