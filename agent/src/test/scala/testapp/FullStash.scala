package testapp

import java.util.concurrent.CountDownLatch
import java.util.concurrent.atomic.AtomicBoolean
import org.apache.pekko.actor.{AbstractActor, AbstractActorWithStash, ActorRef, ActorSystem, Props, StashOverflowException}
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.persistence.{AbstractPersistentActor, DiscardToDeadLetterStrategy, ReplyToStrategy, StashOverflowStrategy, ThrowOverflowExceptionStrategy}
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import org.apache.pekko.persistence.typed.state.{scaladsl => state}

/**
 * Makes one actor of a random program, whose stash overflows. It starts only when all its messages are in its mailbox,
 * so they come while it recovers or restarts.
 */
final class FullStash(system: ActorSystem, name: String) {
  import FullStash._

  private val allSent = new CountDownLatch(1)

  /** The ways in which the framework stashes for an actor. Its handler never gets the message that finds no room. */
  def ofFramework: List[(String, () => ActorRef)] = List(
    "discards" -> (() => persistent(DiscardToDeadLetterStrategy)),
    "replies" -> (() => persistent(ReplyToStrategy("busy"))),
    "throws" -> (() => persistent(ThrowOverflowExceptionStrategy)),
    "eventSourced" -> (() => system.spawnAnonymous(Behaviors.setup[Any] { context =>
      allSent.await()
      EventSourcedBehavior[Any, String, String](PersistenceId.ofUniqueId(context.self.path.name), "", (_, it) => { work(it); Effect.none }, (_, it) => it)
    }).toClassic),
    "durableState" -> (() => system.spawnAnonymous(Behaviors.setup[Any] { context =>
      allSent.await()
      state.DurableStateBehavior[Any, String](PersistenceId.ofUniqueId(context.self.path.name), "", (_, it) => { work(it); state.Effect.none })
    }).toClassic),
    "supervised" -> (() => system.spawnAnonymous(restarting[Any](identity)).toClassic),
    "supervisedWithin" -> (() => system.spawnAnonymous(restarting[Some[Any]](_.get).transformMessages[Any] { case it => Some(it) }).toClassic))

  /** An actor that stashes by itself, and handles the message that finds no room. */
  def ofHandler(): ActorRef = system.actorOf(Props(new Hoarder).withDispatcher("small-stash"), name)

  def overflow(actor: ActorRef, first: Note, last: Note): Unit = {
    (first :: List.fill(Capacity - 1)("filler") ::: List(last)).foreach(actor ! _)
    allSent.countDown()
  }

  private def persistent(strategy: StashOverflowStrategy): ActorRef = {
    val used = new AtomicBoolean
    // After a restart, the journal's replies to the earlier instance overflow the stash too.
    def once() = if (used.getAndSet(true)) DiscardToDeadLetterStrategy else strategy
    system.actorOf(Props { allSent.await(); new Recovering(() => once()) }.withDispatcher("small-stash"), name)
  }

  private def restarting[T](unwrap: T => Any) = Behaviors.setup[T] { _ =>
    allSent.await()
    KindsApp.failsAtFirst[T](_ => Behaviors.receiveMessage { it => work(unwrap(it)); Behaviors.same })
  }
}

object FullStash {
  /** That of every stash here, also in testapp.conf. */
  val Capacity = 10

  private def work(message: Any): Unit = message match {
    case note: Note => note.`with`.asInstanceOf[Job].run(ActorRef.noSender)
    case _          =>
  }

  private final class Recovering(strategy: () => StashOverflowStrategy) extends AbstractPersistentActor {
    def persistenceId: String = getSelf().path.name
    override def internalStashOverflowStrategy: StashOverflowStrategy = strategy()
    def createReceiveRecover(): AbstractActor.Receive = receiveBuilder().matchAny(_ => ()).build()
    def createReceive(): AbstractActor.Receive = receiveBuilder().matchAny(work(_)).build()
  }

  private final class Hoarder extends AbstractActorWithStash {
    def createReceive(): AbstractActor.Receive =
      receiveBuilder().matchAny(it => try stash() catch { case _: StashOverflowException => work(it) }).build()
  }
}
