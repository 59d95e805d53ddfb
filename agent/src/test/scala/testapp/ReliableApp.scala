package testapp

import java.util.concurrent.{ConcurrentHashMap, Semaphore, TimeUnit}
import org.apache.pekko.Done
import org.apache.pekko.actor.ActorSystem
import org.apache.pekko.actor.typed.{ActorRef, Behavior}
import org.apache.pekko.actor.typed.delivery._
import org.apache.pekko.actor.typed.delivery.ConsumerController.{Delivery, SequencedMessage}
import org.apache.pekko.actor.typed.receptionist.ServiceKey
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.cluster.Cluster
import org.apache.pekko.cluster.sharding.typed.delivery._
import org.apache.pekko.cluster.sharding.typed.scaladsl.{ClusterSharding, Entity, EntityTypeKey}
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.delivery.EventSourcedProducerQueue

/**
 * Reliable delivery. For each note `SCENE/go N`, a producer sends the very same job. Its consumer
 * sends itself `SCENE/done N` and then confirms, and a clerk sends itself `SCENE/receipt` for each
 * receipt. The first consumer of a scene ends at its second job, which is then delivered again.
 */
object ReliableApp {
  private val Jobs = 4
  private val Job = "job" * 100
  private val events = new Semaphore(0)
  private val counts = new ConcurrentHashMap[String, Int]
  private lazy val system = ActorSystem("reliable", Scene.config("""
    pekko.actor.provider = cluster
    pekko.reliable-delivery.sharding.producer-controller.resend-first-unconfirmed-idle-timeout = 300ms"""))

  private type Queue = Option[Behavior[DurableProducerQueue.Command[String]]]

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    Cluster(system).join(Cluster(system).selfAddress)
    val forms = List("direct" -> direct _, "chunked" -> direct _, "pulling" -> pulling _, "sharded" -> sharded _)
      .filterNot(form => Scene.skips(form._1))
    for ((form, play) <- forms) {
      play(form, None)
      play(s"$form-durable", Some(EventSourcedProducerQueue[String](PersistenceId.ofUniqueId(form))))
    }
    require(events.tryAcquire(2 * forms.size * (2 * Jobs + 1), 60, TimeUnit.SECONDS), s"only $counts")
  }

  private def direct(scene: String, queue: Queue): Unit = {
    val settings = ProducerController.Settings(system.toTyped).withChunkLargeMessagesBytes(if (scene.startsWith("chunked")) 128 else 0)
    val controller = system.spawnAnonymous(ProducerController[String](scene, queue, settings))
    controller ! ProducerController.Start(producer(scene) { case next: ProducerController.RequestNext[String @unchecked] =>
      next.askNextTo ! ProducerController.MessageWithConfirmation(Job, clerk(scene).unsafeUpcast[Any])
    })
    twice { () =>
      val taker = system.spawnAnonymous(ConsumerController[String]())
      taker ! ConsumerController.RegisterToProducerController(controller)
      consumer(scene, taker)
    }
  }

  private def pulling(scene: String, queue: Queue): Unit = {
    val key = ServiceKey[ConsumerController.Command[String]](scene)
    system.spawnAnonymous(WorkPullingProducerController[String](scene, key, queue)) ! WorkPullingProducerController.Start(
      producer(scene) { case next: WorkPullingProducerController.RequestNext[String @unchecked] =>
        next.askNextTo ! WorkPullingProducerController.MessageWithConfirmation(Job, clerk(scene))
      })
    twice(() => consumer(scene, system.spawnAnonymous(ConsumerController(key))))
  }

  private def sharded(scene: String, queue: Queue): Unit = {
    val region = ClusterSharding(system.toTyped).init(
      Entity(EntityTypeKey[SequencedMessage[String]](scene))(_ => ShardingConsumerController(consumer(scene, _))))
    system.spawnAnonymous(ShardingProducerController[String](scene, region, queue)) ! ShardingProducerController.Start(
      producer(scene) { case next: ShardingProducerController.RequestNext[String @unchecked] =>
        next.askNextTo ! ShardingProducerController.MessageWithConfirmation("one", Job, clerk(scene))
      })
  }

  /** Spawns a consumer, and another when that has ended. */
  private def twice(make: () => Behavior[AnyRef]): Unit =
    system.spawnAnonymous(Behaviors.setup[AnyRef] { context =>
      context.watch(context.spawnAnonymous(make()))
      Behaviors.receiveSignal { case _ => context.spawnAnonymous(make()); Behaviors.ignore }
    })

  private def producer(scene: String)(send: PartialFunction[AnyRef, Unit]): ActorRef[AnyRef] = {
    val producer = system.spawn(
      Behaviors.withStash[AnyRef](Jobs) { stash =>
        def waiting: Behavior[AnyRef] = Behaviors.receiveMessage {
          case note: Note => stash.stash(note); Behaviors.same
          case demand => stash.unstashAll(ready(demand))
        }
        def ready(demand: AnyRef): Behavior[AnyRef] = Behaviors.receiveMessage {
          case _: Note => send(demand); waiting
          case more => ready(more)
        }
        waiting
      }, scene)
    (1 to Jobs).foreach(number => producer ! Asker.note(s"$scene/go $number"))
    producer
  }

  private def clerk(scene: String): ActorRef[Done] = {
    val number = counts.merge(s"$scene asked", 1, _ + _)
    system.spawnAnonymous(Behaviors.receive[Any] {
      case (_, _: Note) => events.release(); Behaviors.stopped
      case (context, _) => context.self ! Asker.note(s"$scene/receipt $number"); Behaviors.same
    })
  }

  private def consumer(scene: String, controller: ActorRef[ConsumerController.Start[String]]): Behavior[AnyRef] =
    Behaviors.setup { context =>
      controller ! ConsumerController.Start(context.self)
      var confirmTo: ActorRef[ConsumerController.Confirmed] = null
      var turn = 0
      Behaviors.receiveMessage {
        case delivery: Delivery[_] =>
          confirmTo = delivery.confirmTo
          turn = counts.merge(scene, 1, _ + _)
          context.self ! Asker.note(s"$scene/done $turn")
          Behaviors.same
        case _ =>
          events.release()
          if (turn == 2) Behaviors.stopped else { confirmTo ! ConsumerController.Confirmed; Behaviors.same }
      }
    }
}
