package testapp

import java.util.concurrent.atomic.AtomicBoolean
import java.util.concurrent.{ConcurrentHashMap, LinkedBlockingQueue}
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.actor.{Actor, ActorPath, Props}
import org.apache.pekko.pattern.{after, gracefulStop}
import org.apache.pekko.persistence.AtLeastOnceDelivery.AtLeastOnceDeliverySnapshot
import org.apache.pekko.persistence._
import org.apache.pekko.persistence.journal.AsyncWriteJournal
import org.apache.pekko.persistence.snapshot.SnapshotStore
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import org.apache.pekko.persistence.typed.{PersistenceId, PublishedEvent}
import scala.concurrent.{Await, Future}
import scala.concurrent.duration._
import scala.util.Try

object RedeliveryScenes {
  val Settings: String = """
    pekko.actor.provider = cluster
    pekko.actor.default-dispatcher.fork-join-executor.parallelism-min = 8
    losing.mailbox-type = "testapp.LosingMailbox"
    soon-idle { executor = thread-pool-executor, thread-pool-executor.fixed-pool-size = 1, shutdown-timeout = 20ms }
    slow-journal.class = "testapp.SlowJournal"
    kept-snapshots.class = "testapp.KeptSnapshots"
    pekko.reliable-delivery.consumer-controller { resend-interval-min = 100ms, resend-interval-max = 100ms }"""
}

/** What a recovery brings back has no stamp. */
final class RedeliveryScenes(shared: Shared) {
  import shared._

  def playAll(): Unit = {
    for (how <- List("none", "restart", "new actor"); snapshot <- List(false, true); slow <- List(false, true))
      play(s"outbox, $how, snapshot $snapshot, slow $slow")(outbox(how, snapshot, slow))
    play("published")(published())
  }

  private def outbox(how: String, snapshot: Boolean, slow: Boolean): Unit = {
    val (recovered, saved, repeats) = (new LinkedBlockingQueue[Note], new LinkedBlockingQueue[String], new LinkedBlockingQueue[Note])
    val (id, open) = (Scene.newId("id"), new AtomicBoolean)
    val taker: ActorPath = system.actorOf(Props(new Actor { def receive = { case _ => if (open.get) repeats.add(mark()) } })).path
    val props = Props(new PersistentActor with AtLeastOnceDelivery {
      def persistenceId = id
      override def journalPluginId = if (slow) "slow-journal" else ""
      override def snapshotPluginId = "kept-snapshots"
      override def redeliverInterval = 40.millis
      def receiveRecover = {
        case "job" => deliver(taker)(number => s"job $number")
        case SnapshotOffer(_, kept: AtLeastOnceDeliverySnapshot) => setDeliverySnapshot(kept)
        case RecoveryCompleted => recovered.add(mark())
      }
      def receiveCommand = {
        case note: Note if note.is("job") =>
          persist("job") { job => receiveRecover(job); if (snapshot) saveSnapshot(getDeliverySnapshot) else saved.add("event") }
        case note: Note if note.is("fail") => throw new IllegalStateException("as planned")
        case _: SaveSnapshotSuccess => saved.add("snapshot")
        case _ =>
      }
    })
    val (job, other) = (Note.root("job"), Note.root("other"))
    var outbox = system.actorOf(props)
    take(recovered)
    step { outbox ! other; outbox ! job }
    take(saved)
    if (how == "restart") step(outbox ! Note.root("fail"))
    if (how == "new actor") {
      Await.result(gracefulStop(outbox, patience), patience)
      outbox = system.actorOf(props)
    }
    if (how != "none") Claims.doesNotCause(other, take(recovered))
    // What the earlier instance has sent is gone by then.
    Await.result(system.actorSelection(taker).resolveOne(patience), patience)
    open.set(true)
    for (repeat <- List.fill(2)(take(repeats))) {
      if (how == "none") Claims.causes(job, repeat) else Claims.causesIfKnown(job, repeat)
      if (how == "none") Claims.precedes(other, repeat) else Claims.notKnownToCause(other, repeat)
      Claims.hasKnownPast(repeat, true)
    }
    open.set(false)
    system.stop(outbox)
  }

  /** An event-sourced behavior takes a published event itself, as a replica does. For any other subscriber it is a step. */
  private def published(): Unit = {
    val seen = new LinkedBlockingQueue[String]
    def account(name: String) = system.spawn(
      EventSourcedBehavior[Any, String, Int](PersistenceId.ofUniqueId(name), 0,
        (_, command) => if (command == "write") Effect.persist("event") else { seen.add("command"); Effect.none },
        (count, _) => count + 1).withEventPublishing(true), name)
    val (writer, replica) = (account("writer"), account("replica"))
    val subscriber = system.spawn(Behaviors.receiveMessage[PublishedEvent] { event =>
      replica ! event
      replica ! "look"
      Behaviors.same
    }, "subscriber")
    system.eventStream.subscribe(subscriber.toClassic, classOf[PublishedEvent])
    writer ! "write"
    take(seen)
  }
}

/** Keeps its events in memory, answers late, and fails the write of one event. */
final class SlowJournal extends AsyncWriteJournal {
  import SlowJournal._
  import context.dispatcher

  private def later[T](result: => T) = after(20.millis, context.system.scheduler)(Future(result))
  private def eventsOf(id: String) = events.getOrDefault(id, Vector.empty)

  def asyncWriteMessages(writes: Seq[AtomicWrite]): Future[Seq[Try[Unit]]] = later {
    for (write <- writes) {
      require(!write.payload.exists(_.payload == Failing), "as planned")
      events.merge(write.persistenceId, write.payload.toVector, _ ++ _)
    }
    Nil
  }

  def asyncReplayMessages(id: String, from: Long, to: Long, max: Long)(replay: PersistentRepr => Unit): Future[Unit] =
    later(eventsOf(id).filter(event => event.sequenceNr >= from && event.sequenceNr <= to).foreach(replay))

  def asyncReadHighestSequenceNr(id: String, from: Long): Future[Long] = later(eventsOf(id).size.toLong)
  def asyncDeleteMessagesTo(id: String, to: Long): Future[Unit] = Future.unit
}

object SlowJournal {
  val Failing = "failing"
  private val events = new ConcurrentHashMap[String, Vector[PersistentRepr]]
}

final class KeptSnapshots extends SnapshotStore {
  private var latest = Map.empty[String, SelectedSnapshot]

  def loadAsync(id: String, criteria: SnapshotSelectionCriteria): Future[Option[SelectedSnapshot]] = Future.successful(latest.get(id))

  def saveAsync(metadata: SnapshotMetadata, snapshot: Any): Future[Unit] = {
    latest += metadata.persistenceId -> SelectedSnapshot(metadata, snapshot)
    Future.unit
  }

  def deleteAsync(metadata: SnapshotMetadata): Future[Unit] = Future.unit
  def deleteAsync(id: String, criteria: SnapshotSelectionCriteria): Future[Unit] = Future.unit
}
