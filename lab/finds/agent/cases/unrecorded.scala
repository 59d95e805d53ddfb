import org.apache.pekko.actor.typed.PostStop
import org.apache.pekko.actor.typed.pubsub.Topic
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.pattern.StatusReply

/** Each rule names an event that happens and is never recorded, so each must have a gap. */
object Main extends Case {
  override def settings = "pekko { loglevel = WARNING, use-slf4j = off }"

  def play(): Unit = flow("unrecorded", held = "signal reply topic", violated = "no-signal no-log") { (k, own) =>
    val leaver = Behaviors.receiveMessage[Audit](_ => Behaviors.stopped)
    own.spawnAnonymous(leaver.receiveSignal { case (_, PostStop) => release(k); Behaviors.same }) ! Audit(k)
    dock() ! StatusReply.Success(Ack(k))
    own.spawnAnonymous(Topic[Ack](k)) ! Topic.Publish(Ack(k))
    system.log.warning("late")
  }
}
