import org.apache.pekko.actor.typed.{javadsl, Behavior}
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._

/** Actors that run none of the application's code get a message that a rule names. */
object Main extends Case {
  private val behaviors: List[(String, Behavior[Any])] =
    if (control) List("empty" -> Behaviors.empty, "setUp" -> Behaviors.setup(_ => Behaviors.empty))
    else List(
      "builder" -> javadsl.Behaviors.receive(classOf[Any]).build(),
      "partial" -> Behaviors.receiveMessagePartial(PartialFunction.empty),
      "signal" -> Behaviors.receiveSignal(PartialFunction.empty))

  def play(): Unit = for ((name, behavior) <- behaviors)
    flow(name, held = "audited") { (k, context) => context.spawnAnonymous(behavior) ! Audit(k); dock() ! Ack(k); dock() ! Audit(k) }
}
