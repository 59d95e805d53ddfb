import org.apache.pekko.actor.{Actor, Props}
import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.{AbstractBehavior, ActorContext, Behaviors}
import org.apache.pekko.actor.typed.scaladsl.adapter._

case class Reading[@specialized(Long, Double) A](k: String, amount: A)

class Classic[@specialized(Long) A](val zero: A) extends Actor { def receive = { case _ => } }

class Styled[@specialized(Long) A](val zero: A, context: ActorContext[Any]) extends AbstractBehavior[Any](context) {
  def onMessage(message: Any) = this
}

class Total[@specialized(Long) A] {
  def from(zero: A): Behavior[Any] = Behaviors.receiveMessage { _ => from(zero) }
}

class Prepared[@specialized(Long) A] {
  def from(zero: A): Behavior[Any] = Behaviors.setup[Any] { _ => Behaviors.receiveMessage { _ => from(zero) } }
}

trait Mixed[@specialized(Long) A] {
  def from(zero: A): Behavior[Any] = Behaviors.receiveMessage { _ => from(zero) }
}

/** Scala makes a subclass for each specialized type, which no source names. */
object Main extends Case {
  def play(): Unit = {
    def readBy(kind: String)(actor: => org.apache.pekko.actor.ActorRef): Unit =
      flow(kind, violated = s"$kind sent")((k, _) => actor ! Reading(k, 7L))
    readBy("classic")(system.actorOf(Props(new Classic(0L))))
    readBy("styled")(system.spawnAnonymous(Behaviors.setup[Any](new Styled(0L, _))).toClassic)
    readBy("total")(system.spawnAnonymous(if (control) new Total[Int].from(0) else new Total[Long].from(0L)).toClassic)
    readBy("prepared")(system.spawnAnonymous(if (control) new Prepared[Int].from(0) else new Prepared[Long].from(0L)).toClassic)
    readBy("mixed")(system.spawnAnonymous(if (control) new Mixed[Int] {}.from(0) else new Mixed[Long] {}.from(0L)).toClassic)
    flow("read", held = "read", violated = "sent") { (k, _) => dock() ! Reading(k, 7L); release(k) }
  }
}
