import org.apache.pekko.actor.ActorRef
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}

package driver {
  /** Stands for a database's driver. It is given no function. */
  object Bank {
    def call(millis: Int): Unit = Thread.sleep(millis)
  }
}

object Account {
  def apply(id: String, out: ActorRef) = EventSourcedBehavior[Any, String, String](
    persistenceId = PersistenceId.ofUniqueId(id),
    emptyState = "",
    commandHandler = (_, command) =>
      command match {
        case Capture(k, millis) if Main.control =>
          Thread.sleep(millis)
          Effect.persist(k).thenRun((_: String) => out ! Ack(k))
        case Capture(k, millis) =>
          driver.Bank.call(millis)
          Effect.persist(k).thenRun((_: String) => out ! Ack(k))
        case _ => Effect.stash()
      },
    eventHandler = (_, event) => event)
}

/** A command handler waits for a library, in a branch that cannot stash. The control's waits in the JDK. */
object Main extends Case {
  override def settings = "pekko.persistence.journal.plugin = pekko.persistence.journal.inmem"

  def play(): Unit = {
    for (i <- 1 to 10) {
      val k = s"library/$i"
      expect(k, violated = "answered")
      system.spawnAnonymous(Account(k, dock())) ! Capture(k, 5000)
    }
    Thread.sleep(6000)
  }
}
