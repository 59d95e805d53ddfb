package services

import org.apache.pekko.actor.typed.ActorSystem
import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.server.Directives._
import org.apache.pekko.http.scaladsl.server.Route
import org.apache.pekko.util.Timeout
import scala.concurrent.Await
import scala.concurrent.duration._

trait Service {
  protected implicit val timeout: Timeout = 20.seconds

  /** Serves `POST /RESOURCE/ORDER` on the loopback. */
  protected def serve(port: Int, resource: String)(handle: String => Route)(implicit system: ActorSystem[_]): Unit = {
    val route = (post & path(resource / Segment))(handle)
    Await.result(Http().newServerAt("127.0.0.1", port).bind(route), timeout.duration)
    println(s"Listening on port $port")
  }
}
