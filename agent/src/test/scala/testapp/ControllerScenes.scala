package testapp

import java.util.concurrent.LinkedBlockingQueue
import org.apache.pekko.Done
import org.apache.pekko.actor.typed.delivery.ConsumerController.{Delivery, SequencedMessage}
import org.apache.pekko.actor.typed.delivery._
import org.apache.pekko.actor.typed.receptionist.ServiceKey
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.actor.typed.{ActorRef, Behavior, MailboxSelector, SupervisorStrategy}
import org.apache.pekko.actor.{ActorRef => ClassicRef, ActorSystem}
import org.apache.pekko.cluster.Cluster
import org.apache.pekko.cluster.sharding.typed.delivery._
import org.apache.pekko.cluster.sharding.typed.scaladsl.{ClusterSharding, Entity, EntityTypeKey}
import org.apache.pekko.dispatch.{Envelope, MailboxType, MessageQueue, UnboundedMailbox}
import com.typesafe.config.Config
import scala.concurrent.duration._

/** Reliable delivery's controllers are transport in any wrapper, however late a confirmation is, and if its news is lost. */
final class ControllerScenes(shared: Shared) {
  import shared._

  private val Jobs = 3
  private val AskTimeout = 300.millis

  private final class Wrapper(val name: String, wrap: (() => Behavior[Any]) => Behavior[Any]) {
    def apply[T](controller: => Behavior[T]): Behavior[T] = wrap(() => controller.asInstanceOf[Behavior[Any]]).asInstanceOf[Behavior[T]]
  }

  private def supervised(inner: Behavior[Any]) = Supervised(inner, SupervisorStrategy.restart)
  private val bare = new Wrapper("bare", _())
  private val inSetUp = new Wrapper("set-up", make => Behaviors.setup(_ => make()))
  private val wrappers = List(bare, inSetUp,
    new Wrapper("supervised set-up", make => supervised(Behaviors.setup(_ => make()))),
    new Wrapper("timers and supervisor", make => Behaviors.withTimers(_ => supervised(make()))))

  /** One producer and its consumers, which confirm when the script sends them a note. */
  private final class Flow {
    private val deliveries = new LinkedBlockingQueue[(ActorRef[AnyRef], Note)]
    private val receipts = Vector.fill(Jobs)(new LinkedBlockingQueue[Note])
    private val jobs = Vector.fill(Jobs)(Note.root("job"))
    private var producer: ActorRef[AnyRef] = _

    def consumer(controller: ActorRef[ConsumerController.Start[String]]): Behavior[AnyRef] = Behaviors.setup { context =>
      controller ! ConsumerController.Start(context.self)
      var confirmTo: ActorRef[ConsumerController.Confirmed] = null
      Behaviors.receiveMessage {
        case delivery: Delivery[_] => confirmTo = delivery.confirmTo; deliveries.add(context.self -> mark()); Behaviors.same
        case note: Note if note.is("leave") => Behaviors.stopped
        case _ => confirmTo ! ConsumerController.Confirmed; Behaviors.same
      }
    }

    def produce(send: (AnyRef, ActorRef[Any]) => Unit): ActorRef[AnyRef] = {
      val clerks = receipts.map(got => system.spawnAnonymous(Behaviors.receiveMessage[Any] { _ => got.add(mark()); Behaviors.same }))
      producer = system.spawnAnonymous(Behaviors.withStash[AnyRef](Jobs) { stash =>
        def waiting: Behavior[AnyRef] = Behaviors.receiveMessage {
          case job: Note => stash.stash(job); Behaviors.same
          case demand => stash.unstashAll(ready(demand))
        }
        def ready(demand: AnyRef): Behavior[AnyRef] = Behaviors.receiveMessage {
          case job: Note => send(demand, clerks(jobs.indexOf(job))); waiting
          case more => ready(more)
        }
        waiting
      })
      producer
    }

    private def give(job: Int): Unit = step(producer ! jobs(job))

    /** Returns the note for which the consumer confirms. */
    private def confirm(job: Int, after: FiniteDuration = Duration.Zero): Note = {
      val (consumer, delivered) = take(deliveries)
      for (other <- jobs.take(job + 1)) if (other == jobs(job)) Claims.causes(other, delivered) else Claims.doesNotCause(other, delivered)
      Thread.sleep(after.toMillis)
      val confirmation = Note.root("confirm")
      step(consumer ! confirmation)
      confirmation
    }

    private def receipt(job: Int, confirmation: Note): Note = {
      val got = take(receipts(job))
      Claims.causes(jobs(job), got)
      Claims.causes(confirmation, got)
      got
    }

    /** The later jobs wait in the controllers. */
    def allAtOnce(): Unit = {
      jobs.indices.foreach(give)
      jobs.indices.foreach(job => receipt(job, confirm(job)))
    }

    /** The controller's own ask times out, so only the next job brings the receipt. */
    def late(): Unit = {
      give(0)
      val confirmation = confirm(0, after = AskTimeout * 2)
      give(1)
      confirm(1)
      give(2)
      Claims.doesNotCause(jobs(1), receipt(0, confirmation))
    }

    /** The news of the second confirmation is lost. A retry makes up for that, or the news of the third. */
    def lost(untilNext: Boolean): Unit = {
      give(0)
      receipt(0, confirm(0))
      LosingMailbox.loses = if (untilNext) Set("Ack(2", "Request(2") else Set("Ack(2")
      give(1)
      val confirmation = confirm(1)
      if (untilNext) {
        give(2)
        receipt(2, confirm(2))
        Claims.causesIfKnown(confirmation, take(receipts(1)))
      } else receipt(1, confirmation)
    }

    /** The worker ends with its job, which another then gets. */
    def repeated(addWorker: () => Unit): Unit = {
      give(0)
      val (worker, first) = take(deliveries)
      addWorker()
      step(worker ! Note.root("leave"))
      val (_, second) = take(deliveries)
      Claims.before(first, second)
      Claims.causes(jobs(0), second)
    }
  }

  def playAll(): Unit = {
    Cluster(system).join(Cluster(system).selfAddress)
    for (wrapper <- wrappers) {
      play(s"direct, ${wrapper.name}")(direct(wrapper).allAtOnce())
      play(s"pulling, ${wrapper.name}")(pulling(wrapper, 1.minute)._1.allAtOnce())
      play(s"sharded, ${wrapper.name}")(sharded(wrapper, 1.minute).allAtOnce())
    }
    for (wrapper <- List(bare, inSetUp)) {
      play(s"pulling late, ${wrapper.name}")(pulling(wrapper, AskTimeout)._1.late())
      play(s"sharded late, ${wrapper.name}")(sharded(wrapper, AskTimeout).late())
      for (untilNext <- List(false, true)) play(s"lost until next $untilNext, ${wrapper.name}")(direct(wrapper).lost(untilNext))
      play(s"repeated, ${wrapper.name}") {
        val (flow, addWorker) = pulling(wrapper, 1.minute)
        flow.repeated(addWorker)
      }
    }
  }

  private def name() = Scene.newId("flow", "id").filter(_.isLetterOrDigit)

  private def direct(wrap: Wrapper): Flow = {
    val flow = new Flow
    LosingMailbox.loses = Set.empty
    val controller = system.spawnAnonymous(wrap(ProducerController[String](name(), None)), MailboxSelector.fromConfig("losing"))
    controller ! ProducerController.Start(flow.produce { (demand, clerk) =>
      demand.asInstanceOf[ProducerController.RequestNext[String]].askNextTo ! ProducerController.MessageWithConfirmation("job", clerk)
    })
    val taker = system.spawnAnonymous(wrap(ConsumerController[String]()))
    taker ! ConsumerController.RegisterToProducerController(controller)
    system.spawnAnonymous(flow.consumer(taker))
    flow
  }

  private def pulling(wrap: Wrapper, askTimeout: FiniteDuration): (Flow, () => Unit) = {
    val (flow, key) = (new Flow, ServiceKey[ConsumerController.Command[String]](name()))
    val settings = WorkPullingProducerController.Settings(system.toTyped).withInternalAskTimeout(askTimeout)
    system.spawnAnonymous(wrap(WorkPullingProducerController[String](key.id, key, None, settings))) ! WorkPullingProducerController.Start(
      flow.produce { (demand, clerk) =>
        demand.asInstanceOf[WorkPullingProducerController.RequestNext[String]].askNextTo !
          WorkPullingProducerController.MessageWithConfirmation("job", clerk.narrow[Done])
      })
    def addWorker(): Unit = system.spawnAnonymous(flow.consumer(system.spawnAnonymous(wrap(ConsumerController(key)))))
    addWorker()
    (flow, () => addWorker())
  }

  private def sharded(wrap: Wrapper, askTimeout: FiniteDuration): Flow = {
    val (flow, id) = (new Flow, name())
    val region = ClusterSharding(system.toTyped).init(
      Entity(EntityTypeKey[SequencedMessage[String]](id))(_ => wrap(ShardingConsumerController(flow.consumer))))
    val settings = ShardingProducerController.Settings(system.toTyped).withInternalAskTimeout(askTimeout)
    system.spawnAnonymous(wrap(ShardingProducerController[String](id, region, None, settings))) ! ShardingProducerController.Start(
      flow.produce { (demand, clerk) =>
        demand.asInstanceOf[ShardingProducerController.RequestNext[String]].askNextTo !
          ShardingProducerController.MessageWithConfirmation("one", "job", clerk.narrow[Done])
      })
    flow
  }
}

/** Loses the messages whose text begins in a given way, as a network may. */
final class LosingMailbox(settings: ActorSystem.Settings, config: Config) extends MailboxType {
  def create(owner: Option[ClassicRef], system: Option[ActorSystem]): MessageQueue = new UnboundedMailbox.MessageQueue {
    override def enqueue(receiver: ClassicRef, envelope: Envelope): Unit =
      if (!LosingMailbox.loses.exists(envelope.message.toString.startsWith)) super.enqueue(receiver, envelope)
  }
}

object LosingMailbox {
  @volatile var loses = Set.empty[String]
}
