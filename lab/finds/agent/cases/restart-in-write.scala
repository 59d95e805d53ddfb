import java.util.concurrent.ConcurrentHashMap
import org.apache.pekko.actor.typed.{Behavior, SupervisorStrategy, Terminated}
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import scala.concurrent.duration._

/** It gives up and is restarted when its helper dies, which here is during a write. */
object Ledger {
  val replayed = ConcurrentHashMap.newKeySet[String]()

  def apply(k: String, helperDies: Boolean): Behavior[Any] = Behaviors.supervise(Behaviors.setup[Any] { context =>
    val helper = context.spawnAnonymous(Behaviors.empty[Any])
    context.watch(helper)
    EventSourcedBehavior[Any, Audit, Int](
      PersistenceId.ofUniqueId(k),
      emptyState = 0,
      commandHandler = {
        case (_, "book") =>
          if (helperDies) { context.stop(helper); Thread.sleep(10) }
          Effect.persist(Audit(k))
        case (events, _) =>
          if (events == 1) replayed.add(k)
          Effect.none
      },
      eventHandler = (events, _) => events + 1
    ).receiveSignal { case (_, Terminated(_)) => throw new IllegalStateException("no helper") }
  }).onFailure[IllegalStateException](SupervisorStrategy.restart)
}

/** Each event is written, as the actor's state shows afterwards. In the control no helper dies. */
object Main extends Case {
  override def settings = """
    pekko.persistence.journal.plugin = pekko.persistence.journal.inmem
    pekko.coordinated-shutdown.run-by-jvm-shutdown-hook = off
    pekko.jvm-shutdown-hooks = off"""

  def play(): Unit = {
    system.spawnAnonymous(Ledger("warm", false)) ! "look"
    Thread.sleep(2000)
    flow("restart", held = "booked", violated = "never-booked") { (k, context) =>
      val ledger = context.spawnAnonymous(Ledger(k, !control)).toClassic
      system.scheduler.scheduleOnce(300.millis, ledger, "book")
      system.scheduler.scheduleOnce(1.second, ledger, "look")
    }
    Thread.sleep(5000)
    println(s"note\t${Ledger.replayed.size} of 10 events are in the journal")
    require(Ledger.replayed.size == 10)
    // A gap at the actors' end would excuse every miss in run.py, which ignores a gap's time.
    System.exit(0)
  }
}
