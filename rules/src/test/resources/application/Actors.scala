// Ways to write an actor, and classes that only look like an actor's or a message's.
package shop

import org.apache.pekko.actor.Actor
import org.apache.pekko.actor.typed.scaladsl.{AbstractBehavior, ActorContext, Behaviors}
import org.apache.pekko.actor.typed.{ActorSystem, Behavior}
import org.apache.pekko.cluster.sharding.typed.scaladsl.{EntityTypeKey, ShardedDaemonProcess}
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}

object Standard {
  def wrap[T](make: ActorContext[T] => Behavior[T]): Behavior[T] =
    Behaviors.setup(context => { context.log.debug("starting"); make(context) })
  def pass[T](make: ActorContext[T] => Behavior[T]): Behavior[T] = Behaviors.setup(make)
}
object Dock {
  def apply(): Behavior[Order] = Standard.wrap(_ => idle())
  def idle(): Behavior[Order] = Behaviors.receiveMessage(_ => idle())
}
object Gate { def apply(): Behavior[Order] = Standard.pass(_ => Behaviors.empty) }
object Yard { def apply(): Behavior[Order] = Behaviors.receiveMessage(_ => Behaviors.same) }
object Crane { def apply(): Behavior[Order] = Standard.wrap(context => new Crane(context)) }
final class Crane(context: ActorContext[Order]) extends AbstractBehavior[Order](context) {
  def onMessage(order: Order): Behavior[Order] = this
}
trait Working { def apply(): Behavior[Order] = Behaviors.receiveMessage(_ => Behaviors.same) }
object Porter extends Working
final class Clerk extends Actor { def receive: Receive = { case _ => } }

final case class Record(truck: Truck)

object Cart {
  val Key: EntityTypeKey[Checkout] = EntityTypeKey[Checkout]("Basket")
  final case class Checkout(id: String)
  sealed trait Event
  final case class CheckedOut(id: String) extends Event

  def apply(): Behavior[Checkout] =
    EventSourcedBehavior[Checkout, Event, Int](PersistenceId.ofUniqueId("c"), 0, handle, (n, _) => n)
  private def handle(state: Int, command: Checkout): Effect[Event, Int] =
    Effect.persist(CheckedOut(command.id))
}
object Daemons {
  def start(system: ActorSystem[_]): Unit = ShardedDaemonProcess(system).init("sweepers", 2, _ => Yard())
}
object Trial {
  def message(): Any = {
    final case class Overload(id: String)
    Overload("o")
  }
}
