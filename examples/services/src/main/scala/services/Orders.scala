package services

import org.apache.pekko.actor.typed.{ActorRef, ActorSystem, Behavior}
import org.apache.pekko.actor.typed.scaladsl.AskPattern._
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.model.{HttpMethods, HttpRequest}
import org.apache.pekko.http.scaladsl.server.Directives._
import scala.concurrent.duration._

/** Calls the payments service, and ships once that has answered and the goods are packed. */
object Order {
  sealed trait Command
  final case class Place(order: String, replyTo: ActorRef[String]) extends Command
  private final case class Charged(order: String, accepted: Boolean) extends Command
  private final case class Packed(order: String) extends Command

  def apply(payments: String, warehouse: ActorRef[Warehouse.Ship]): Behavior[Command] =
    Behaviors.receivePartial { case (context, Place(order, replyTo)) =>
      implicit val system: ActorSystem[Nothing] = context.system
      context.pipeToSelf(Http().singleRequest(HttpRequest(HttpMethods.POST, s"$payments/charges/$order"))) { response =>
        response.foreach(_.discardEntityBytes())
        Charged(order, response.toOption.exists(_.status.isSuccess))
      }
      Behaviors.receiveMessagePartial {
        case Charged(_, true) =>
          context.scheduleOnce(200.millis, context.self, Packed(order))
          Behaviors.same
        case Charged(_, false) =>
          replyTo ! s"could not charge $order"
          Behaviors.stopped
        case Packed(_) =>
          warehouse ! Warehouse.Ship(order, replyTo)
          Behaviors.stopped
      }
    }
}

object Warehouse {
  final case class Ship(order: String, replyTo: ActorRef[String])

  def apply(): Behavior[Ship] = Behaviors.receiveMessage { ship =>
    ship.replyTo ! s"shipped ${ship.order}"
    Behaviors.same
  }
}

/** Answers `POST /orders/ORDER`. Its arguments are its port and the URL of the payments service. */
object Orders extends Service {
  def apply(payments: String): Behavior[Order.Place] = Behaviors.setup { context =>
    val warehouse = context.spawn(Warehouse(), "warehouse")
    Behaviors.receiveMessage { place =>
      context.spawn(Order(payments, warehouse), place.order) ! place
      Behaviors.same
    }
  }

  def main(arguments: Array[String]): Unit = {
    implicit val system: ActorSystem[Order.Place] = ActorSystem(Orders(arguments(1)), "orders")
    serve(arguments(0).toInt, "orders") { order =>
      onSuccess(system.ask[String](Order.Place(order, _)))(answer => complete(answer + "\n"))
    }
  }
}
