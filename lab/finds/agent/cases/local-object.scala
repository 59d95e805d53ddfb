import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._

object Main extends Case {
  def acknowledge(k: String) = {
    system.actorOf(org.apache.pekko.actor.Props(new Shipment(dock()))) ! Ack(k)
    Behaviors.same[String]
  }

  object Members {
    object Till {
      def apply() = Behaviors.receiveMessage[String](k => acknowledge(k))
    }
  }

  def play(): Unit = {
    object Till {
      def apply() = Behaviors.receiveMessage[String](k => acknowledge(k))
    }
    flow("till", held = "paid", violated = "unpaid") { (k, context) =>
      context.spawnAnonymous(if (control) Members.Till() else Till()) ! k
    }
  }
}
