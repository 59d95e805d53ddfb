package testapp

import java.util.concurrent.Semaphore
import java.util.concurrent.TimeUnit.SECONDS
import org.apache.pekko.actor.{AbstractActor, ActorSystem, DeadLetter, PoisonPill, Props, Status}
import org.apache.pekko.actor.typed.PostStop
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.pattern.StatusReply
import org.apache.pekko.persistence.{AbstractPersistentActor, DeleteMessagesSuccess}
import org.apache.pekko.persistence.journal.Tagged
import org.apache.pekko.persistence.typed.{PersistenceId, RecoveryCompleted}
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}

/** Has each sort of event that is never recorded. */
object OmissionsApp {
  final case class Broadcast(shipment: Long)

  val done = new Semaphore(0)

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val system = ActorSystem("omissions", Scene.config(""))
    def await(): Unit = require(done.tryAcquire(60, SECONDS))
    val trimmer = system.actorOf(Props(new Trimmer))
    val typed = system.spawnAnonymous(Behaviors.setup[String](_ =>
      EventSourcedBehavior[String, String, Unit](PersistenceId.ofUniqueId("typed"), (), (_, _) => Effect.none, (_, _) => ())
        .receiveSignal { case (_, RecoveryCompleted | PostStop) => done.release() }))
    await()
    Scene.startOutside(new Thread(() => typed.toClassic ! PoisonPill, "fresh"))
    await()
    system.eventStream.subscribe(trimmer, classOf[DeadLetter])
    system.deadLetters ! org.apache.pekko.actor.Kill
    trimmer ! StatusReply.success("ignored")
    trimmer ! StatusReply.error("ignored")
    trimmer ! org.apache.pekko.routing.Broadcast("ignored")
    trimmer ! org.apache.pekko.actor.typed.pubsub.Topic.Publish("ignored")
    system.eventStream.publish(org.apache.pekko.event.Logging.Error("test", getClass, "ignored"))
    trimmer ! Status.Success("trim")
    await()
  }
}

final class Trimmer extends AbstractPersistentActor {
  def persistenceId = "trimmer"
  def createReceiveRecover(): AbstractActor.Receive = receiveBuilder().matchAny(_ => ()).build()
  override def unhandled(message: Any): Unit = {
    super.unhandled(message)
    if (message.isInstanceOf[DeleteMessagesSuccess]) OmissionsApp.done.release()
  }
  def createReceive(): AbstractActor.Receive = receiveBuilder().`match`(classOf[Status.Success], (_: Status.Success) =>
    persist(Tagged("event", Set("tag")), (_: Tagged) => deleteMessages(1))).build()
}
