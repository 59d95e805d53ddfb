package freight

import java.util.concurrent.atomic.AtomicInteger
import org.apache.pekko.actor.Props
import org.apache.pekko.persistence.PersistentActor

final case class Close(invoice: Int)
final case class Closed(invoice: Int)

/** It stores its last event and stops: at once, or with "later", in the write's callback. */
final class Ledger(val persistenceId: String, later: Boolean) extends PersistentActor {
  def receiveRecover: Receive = { case _: Closed => Ledgers.recovered.incrementAndGet() }
  def receiveCommand: Receive = { case Close(invoice) =>
    persist(Closed(invoice))(_ => if (later) context.stop(self))
    if (!later) context.stop(self)
  }
}

object Ledgers {
  val recovered = new AtomicInteger

  def main(args: Array[String]): Unit =
    Run("""pekko.persistence.journal.plugin = "pekko.persistence.journal.inmem"""", linger = 3000) { system =>
      def ledger(invoice: Int) = system.actorOf(Props(new Ledger(s"ledger-$invoice", args(0) == "later")))
      for (invoice <- 1 to 10) ledger(invoice) ! Close(invoice)
      Thread.sleep(2500)
      (1 to 10).foreach(ledger)
      Thread.sleep(1500)
      println(s"recovered ${recovered.get}")
    }
}
