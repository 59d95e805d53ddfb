package services

import org.apache.pekko.actor.typed.{ActorRef, ActorSystem, Behavior}
import org.apache.pekko.actor.typed.scaladsl.AskPattern._
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.http.scaladsl.server.Directives._

/** Takes one order's money. Unless it is `fixed`, it gives the receipt without waiting for the bank. */
object Payment {
  sealed trait Command
  final case class Charge(order: String, replyTo: ActorRef[Receipt]) extends Command
  final case class Paid(order: String) extends Command
  final case class Receipt(order: String)

  def apply(bank: ActorRef[Bank.Debit], fixed: Boolean): Behavior[Command] =
    Behaviors.receivePartial { case (context, Charge(order, replyTo)) =>
      bank ! Bank.Debit(order, context.self)
      if (!fixed) replyTo ! Receipt(order)
      Behaviors.receiveMessagePartial { case Paid(_) =>
        if (fixed) replyTo ! Receipt(order)
        Behaviors.stopped
      }
    }
}

object Bank {
  final case class Debit(order: String, replyTo: ActorRef[Payment.Paid])

  def apply(): Behavior[Debit] = Behaviors.receiveMessage { debit =>
    debit.replyTo ! Payment.Paid(debit.order)
    Behaviors.same
  }
}

/** Answers `POST /charges/ORDER`. Its arguments are its port, and perhaps `fixed`. */
object Payments extends Service {
  def apply(fixed: Boolean): Behavior[Payment.Charge] = Behaviors.setup { context =>
    val bank = context.spawn(Bank(), "bank")
    Behaviors.receiveMessage { charge =>
      context.spawn(Payment(bank, fixed), charge.order) ! charge
      Behaviors.same
    }
  }

  def main(arguments: Array[String]): Unit = {
    implicit val system: ActorSystem[Payment.Charge] = ActorSystem(Payments(arguments.contains("fixed")), "payments")
    serve(arguments(0).toInt, "charges") { order =>
      onSuccess(system.ask[Payment.Receipt](Payment.Charge(order, _)))(_ => complete(s"charged $order\n"))
    }
  }
}
