import org.apache.pekko.actor._
import org.apache.pekko.persistence.PersistentActor

/** Nothing in this program stashes. */
class Ledger(val persistenceId: String) extends PersistentActor {
  def receiveRecover = { case _ => }
  def receiveCommand = { case Capture(k, millis) => Thread.sleep(millis); sender() ! Ack(k) }
}

/** A persistent actor's handler takes 0.3 s, while the node has a burst of other messages. The control's is not persistent. */
object Main extends Case {
  override def settings = "pekko.persistence.journal.plugin = pekko.persistence.journal.inmem"

  def play(): Unit = {
    val others = dock()
    val perMilli = sys.env.getOrElse("RATE", "1500").toInt
    def burst(millis: Int): Unit = {
      val began = System.nanoTime
      for (at <- 1 to millis) {
        for (_ <- 1 to perMilli) others ! "tick"
        while (System.nanoTime - began < at * 1000000L) java.util.concurrent.locks.LockSupport.parkNanos(100000)
      }
    }
    for (_ <- 1 to 60) { burst(20); Thread.sleep(80) }
    for (i <- 1 to 10) {
      val ledger = system.actorOf(if (control) Props(new Payment) else Props(new Ledger(s"ledger-$i")))
      Thread.sleep(700)
      expect(s"busy/$i", held = "answered")
      ledger.tell(Capture(s"busy/$i", 300), dock())
      burst(300)
    }
  }
}
