package shop

import org.apache.pekko.actor.typed.{ActorRef, Behavior}
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import scala.concurrent.duration._

/** Takes one order from the request to the warehouse. It has a bug, which docs/tutorial.md finds. */
object Order {
  sealed trait Command
  final case class Place(orderId: String, replyTo: ActorRef[Warehouse.Shipped]) extends Command
  final case class Paid(orderId: String) extends Command
  final case class Reserved(orderId: String) extends Command

  def apply(payments: ActorRef[Payments.Command], warehouse: ActorRef[Warehouse.Command]): Behavior[Command] =
    Behaviors.receivePartial { case (context, Place(id, replyTo)) =>
      payments ! Payments.Charge(id, context.self)
      warehouse ! Warehouse.Reserve(id, context.self)
      Behaviors.receiveMessagePartial {
        case Paid(_) =>
          Behaviors.same
        case Reserved(_) =>
          warehouse ! Warehouse.Ship(id, replyTo)
          Behaviors.stopped
      }
    }
}

/** Charges a card, which takes the bank 50 ms. */
object Payments {
  sealed trait Command
  final case class Charge(orderId: String, replyTo: ActorRef[Order.Paid]) extends Command
  private final case class Approved(orderId: String, replyTo: ActorRef[Order.Paid]) extends Command

  def apply(): Behavior[Command] = Behaviors.receive {
    case (context, Charge(id, replyTo)) =>
      context.scheduleOnce(50.millis, context.self, Approved(id, replyTo))
      Behaviors.same
    case (_, Approved(id, replyTo)) =>
      replyTo ! Order.Paid(id)
      Behaviors.same
  }
}

object Warehouse {
  sealed trait Command
  final case class Reserve(orderId: String, replyTo: ActorRef[Order.Reserved]) extends Command
  final case class Ship(orderId: String, replyTo: ActorRef[Shipped]) extends Command
  final case class Shipped(orderId: String)

  def apply(): Behavior[Command] = Behaviors.receiveMessage {
    case Reserve(id, replyTo) =>
      replyTo ! Order.Reserved(id)
      Behaviors.same
    case Ship(id, replyTo) =>
      replyTo ! Shipped(id)
      Behaviors.same
  }
}

/** Gives each order an actor of its own. */
object Shop {
  def apply(): Behavior[Order.Place] = Behaviors.setup { context =>
    val payments = context.spawn(Payments(), "payments")
    val warehouse = context.spawn(Warehouse(), "warehouse")
    Behaviors.receiveMessage { place =>
      context.spawnAnonymous(Order(payments, warehouse)) ! place
      Behaviors.same
    }
  }
}
