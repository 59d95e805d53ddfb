import org.apache.pekko.actor._
import org.apache.pekko.cluster.sharding._
import org.apache.pekko.pattern.after
import org.apache.pekko.persistence._
import org.apache.pekko.persistence.journal.AsyncWriteJournal
import scala.collection.concurrent.TrieMap
import scala.concurrent.Future
import scala.concurrent.duration._
import scala.util.Try

/** It stores at once, and answers late. */
class SlowJournal extends AsyncWriteJournal {
  private val stored = TrieMap.empty[String, Seq[PersistentRepr]].withDefaultValue(Nil)

  def asyncWriteMessages(writes: Seq[AtomicWrite]): Future[Seq[Try[Unit]]] = {
    for (write <- writes) stored(write.persistenceId) ++= write.payload
    after((if (Main.control) 1 else 1500).millis)(Future.successful(Nil))(context.system)
  }
  def asyncReplayMessages(id: String, from: Long, to: Long, max: Long)(replay: PersistentRepr => Unit): Future[Unit] =
    Future.successful(stored(id).foreach(replay))
  def asyncReadHighestSequenceNr(id: String, from: Long): Future[Long] = Future.successful(stored(id).size.toLong)
  def asyncDeleteMessagesTo(id: String, to: Long): Future[Unit] = Future.unit
}

class Account extends PersistentActor {
  def persistenceId: String = self.path.name
  def receiveRecover: Receive = { case _ => }
  def receiveCommand: Receive = {
    case Capture(k, _) => persist(Ack(k))(_ => ())
    case Audit(k) => Main.release(k)
  }
}

/** An auditor recovers an event, and releases, before its writer has heard of it. With CONTROL=1 the journal is quick. */
object Main extends Case {
  private val port = sys.env("PORT").toInt + 9
  override def settings = s"""
    pekko.actor.provider = cluster
    pekko.remote.artery.canonical { hostname = "127.0.0.1", port = $port }
    pekko.cluster.seed-nodes = ["pekko://cases@127.0.0.1:$port"]
    pekko.persistence.journal.plugin = slow
    slow.class = SlowJournal"""

  def play(): Unit = {
    val ids: ShardRegion.ExtractEntityId = { case it: Product => (it.productElement(0).toString, it) }
    def region(kind: String) = ClusterSharding(system).start(kind, Props(new Account), ids, _ => "0")
    val (payments, audits) = (region("Payments"), region("Audits"))
    def send(to: ActorRef, message: Any) = blockingPool.execute(() => to ! message)
    send(payments, Capture("warm"))
    Thread.sleep(6000)
    for (i <- 1 to 10) {
      expect(s"paid/$i", held = "paid released", violated = "unpaid")
      expect(s"early/$i", held = "unpaid", violated = "paid")
      send(payments, Capture(s"paid/$i"))
      send(audits, Audit(s"early/$i"))
      Thread.sleep(600)
      send(audits, Audit(s"paid/$i"))
      send(payments, Capture(s"early/$i"))
    }
    Thread.sleep(3000)
  }
}
