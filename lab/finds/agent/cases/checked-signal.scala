import java.io.IOException
import java.util.concurrent.{CountDownLatch, TimeUnit}
import com.typesafe.config.ConfigFactory
import org.apache.pekko.actor.typed._
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.persistence.typed.{PersistenceId, RecoveryCompleted}
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}

/** A signal's handler throws a checked exception, on which the supervisor restarts. The control's is unchecked. */
class HarmOfCheckedSignal {
  val control = sys.env.get("CONTROL").contains("1")

  def account(id: String, recoveries: CountDownLatch): Behavior[String] = {
    val inner = Behaviors.setup[String] { context =>
      EventSourcedBehavior[String, String, Int](
        PersistenceId.ofUniqueId(id),
        emptyState = 0,
        commandHandler = (_, _) => {
          val child = context.spawnAnonymous(Behaviors.empty[String])
          context.watch(child)
          context.stop(child)
          Effect.none
        },
        eventHandler = (events, _) => events + 1
      ).receiveSignal {
        case (_, RecoveryCompleted) => recoveries.countDown()
        case (_, Terminated(_)) => throw if (control) new IllegalStateException("gone") else new IOException("gone")
      }
    }
    val onChecked = Behaviors.supervise(inner).onFailure[IOException](SupervisorStrategy.restart)
    Behaviors.supervise(onChecked).onFailure[IllegalStateException](SupervisorStrategy.restart)
  }

  def main(arguments: Array[String]): Unit = {
    val settings = "pekko.persistence.journal.plugin = pekko.persistence.journal.inmem"
    val system = org.apache.pekko.actor.ActorSystem("case", ConfigFactory.parseString(settings).withFallback(ConfigFactory.load()))
    val waits = (1 to 3).map { n =>
      val recoveries = new CountDownLatch(2)
      val actor = system.spawnAnonymous(account(s"a$n", recoveries))
      val watcher = Behaviors.setup[String] { context =>
        context.watch(actor)
        Behaviors.receiveSignal { case (_, Terminated(_)) =>
          println(s"harm\taccount $n was stopped, and not restarted")
          recoveries.countDown()
          Behaviors.stopped
        }
      }
      system.spawnAnonymous(watcher)
      actor ! "work"
      recoveries
    }
    val ended = waits.count(_.await(15, TimeUnit.SECONDS))
    println(s"note\t$ended of 3 accounts restarted or stopped")
    sys.exit(if (ended == 3) 0 else 2)
  }
}

object Main extends HarmOfCheckedSignal
