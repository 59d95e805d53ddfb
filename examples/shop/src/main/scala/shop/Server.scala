package shop

import org.apache.pekko.actor.typed.ActorSystem
import org.apache.pekko.actor.typed.scaladsl.AskPattern._
import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.server.Directives._
import org.apache.pekko.util.Timeout
import scala.concurrent.Await
import scala.concurrent.duration._

/** Answers `POST /orders/ID` once the order has shipped. */
object Server {
  private implicit val timeout: Timeout = 10.seconds

  /** Returns the port that it listens on. */
  def start(port: Int)(implicit shop: ActorSystem[Order.Place]): Int = {
    val route = (post & path("orders" / Segment)) { id =>
      onSuccess(shop.ask[Warehouse.Shipped](Order.Place(id, _))) { shipped =>
        complete(s"shipped ${shipped.orderId}\n")
      }
    }
    Await.result(Http().newServerAt("127.0.0.1", port).bind(route), timeout.duration).localAddress.getPort
  }

  def main(arguments: Array[String]): Unit =
    println("Listening on port " + start(arguments.headOption.fold(8080)(_.toInt))(ActorSystem(Shop(), "shop")))
}
