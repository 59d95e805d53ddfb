import org.apache.pekko.actor.typed.{Behavior, PostStop}
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}

object Account {
  def apply(k: String, atItsEnd: Boolean): Behavior[Any] =
    EventSourcedBehavior[Any, String, Int](
      PersistenceId.ofUniqueId(k),
      emptyState = 0,
      commandHandler = (_, _) => if (atItsEnd) Effect.stop() else throw new IllegalStateException("command"),
      eventHandler = (events, _) => events + 1
    ).receiveSignal { case (_, PostStop) if atItsEnd => throw new IllegalStateException("clean-up") }
}

/** Each account throws as it stops. In the control it throws on its command. */
object Main extends Case {
  override def settings = "pekko.persistence.journal.plugin = pekko.persistence.journal.inmem"

  def play(): Unit = {
    system.spawnAnonymous(Account("warm", false))
    Thread.sleep(2000)
    flow("PostStop", violated = "does-not-fail") { (k, context) =>
      context.spawnAnonymous(Account(k, !control)) ! "work"
    }
  }
}
