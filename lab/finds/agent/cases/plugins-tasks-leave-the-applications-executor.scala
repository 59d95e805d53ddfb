import java.util.concurrent.Executors
import org.apache.pekko.actor._
import org.apache.pekko.persistence._
import scala.concurrent.Future

case class Captured(k: String)

/** It stores nothing, and has the application's one thread announce each event. */
class Journal extends journal.AsyncWriteJournal {
  def asyncWriteMessages(writes: Seq[AtomicWrite]) = {
    for (write <- writes; PersistentRepr(Captured(k), _) <- write.payload if !Main.control) Main.announce(k)
    Future.successful(Nil)
  }
  def asyncDeleteMessagesTo(id: String, to: Long) = Future.unit
  def asyncReplayMessages(id: String, from: Long, to: Long, most: Long)(replay: PersistentRepr => Unit) = Future.unit
  def asyncReadHighestSequenceNr(id: String, from: Long) = Future.successful(0L)
}

class Order(k: String) extends PersistentActor {
  val persistenceId = k
  def receiveRecover = { case _ => }
  def receiveCommand = { case _ =>
    persist(Captured(k)) { _ =>
      if (Main.control) Main.announce(k)
      Main.outbox.execute(() => Main.release(k))
    }
  }
}

/** The application's own executor with one thread runs the Ack's task before the Release's. */
object Main extends Case {
  override def settings = "pekko.persistence.journal.plugin = own, own.class = Journal"
  lazy val outbox = Executors.newSingleThreadExecutor()
  def announce(k: String): Unit = outbox.execute(() => dock() ! Ack(k))

  def play(): Unit = {
    outbox.execute(() => ())
    flow("outbox", held = "paid", violated = "unpaid") { (k, _) => system.actorOf(Props(new Order(k))) ! "pay" }
  }
}
