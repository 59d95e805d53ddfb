import org.apache.pekko.actor._
import org.apache.pekko.pattern.ask
import org.apache.pekko.persistence.PersistentActor
import scala.concurrent.Await
import scala.concurrent.duration._

/** Its code cannot take the event that it has written, as after a bad release. */
class Account(val persistenceId: String, inRecovery: Boolean) extends PersistentActor {
  def receiveRecover = {
    case "opened" if inRecovery => throw new IllegalStateException("unknown event")
    case _ =>
  }
  def receiveCommand = {
    case "open" => persist("opened") { _ => sender() ! "done"; context.stop(self) }
    case _ => throw new IllegalStateException("unknown command")
  }
}

/** Each account throws while it recovers, and is stopped. In the control it throws on a command. */
object Main extends Case {
  override def settings = "pekko.persistence.journal.plugin = pekko.persistence.journal.inmem"

  def play(): Unit = {
    for (i <- 1 to 10)
      Await.result(system.actorOf(Props(new Account(s"replay/$i", false))) ? "open", 10.seconds)
    Thread.sleep(500)
    flow("replay", violated = "does-not-fail") { (k, context) =>
      context.actorOf(Props(new Account(k, !control)), "account") ! "work"
    }
  }
}
