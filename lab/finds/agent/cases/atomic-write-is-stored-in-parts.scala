import org.apache.pekko.actor._
import org.apache.pekko.persistence._

case class Placed(k: String)
case class Charged(k: String)

/** Stores two events in one atomic write, and releases in the handler of one of them. */
class Order(k: String, dock: ActorRef, releasesFor: Any) extends PersistentActor {
  def persistenceId = k
  def receiveRecover = { case _ => }
  def receiveCommand = { case Capture(_, _) =>
    persistAll(List(Placed(k), Charged(k)))(event => if (event == releasesFor) dock ! Release(k))
  }
}

object Main extends Case {
  override def settings = """
    pekko.actor.allow-java-serialization = on
    pekko.persistence.journal.plugin = "pekko.persistence.journal.inmem" """

  def play(): Unit = for (i <- 1 to 10) {
    val k = s"order/$i"
    expect(k, held = "stored-first", violated = "not-yet-stored")
    val itsDock = dock()
    system.actorOf(Props(new Order(k, itsDock, if (control) Charged(k) else Placed(k)))) ! Capture(k)
  }
}
