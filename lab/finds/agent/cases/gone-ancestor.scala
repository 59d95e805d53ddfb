import org.apache.pekko.actor._
import org.apache.pekko.pattern.after
import scala.concurrent.duration._

/** Its child sends the Ack as they both stop. */
class Shop(k: String, dock: ActorRef) extends Dock {
  context.actorOf(Props(new Dock { override def postStop() = dock ! Ack(k) }), "till")
  context.stop(self)
}

/** A look-up fails at the parent of the actor that it seeks. `through` need not name that parent. */
object Main extends Case {
  private def sought(name: String)(path: ActorPath => String) = flow(name, held = "paid") { (k, _) =>
    val itsDock = dock()
    val shop = system.actorOf(Props(new Shop(k, itsDock)))
    after(1500.millis)(system.actorSelection(path(shop.path)).resolveOne()).failed.foreach(_ => release(k))
  }

  def play(): Unit = {
    sought("whole")(shop => s"/user/${shop.name}/till")
    sought("relative")(shop => s"/system/../user/${shop.name}/till")
  }
}
