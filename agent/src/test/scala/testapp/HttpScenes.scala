package testapp

import java.net.URI
import java.util.concurrent.LinkedBlockingQueue
import org.apache.pekko.actor.ActorSystem
import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.server.Directives._
import org.apache.pekko.http.scaladsl.server.Route
import scala.concurrent.Await

/** Requests come over one connection, which must not order them. */
final class HttpScenes(shared: Shared) {
  import shared._
  private implicit val actors: ActorSystem = system
  private val pairs = new LinkedBlockingQueue[(Note, Note)]

  private def release(reply: Note): Route = {
    pairs.add(reply -> mark())
    complete("ok")
  }

  private val route = path(Segment) {
    case "answered" => onSuccess(answered())(release)
    case "pending"  => onSuccess(ask())(release)
    case _          => release(mark())
  }

  private def get(server: Http.ServerBinding, path: String): (Note, Note) = {
    val in = URI.create(s"http://127.0.0.1:${server.localAddress.getPort}/$path").toURL.openStream()
    try in.readAllBytes()
    finally in.close()
    take(pairs)
  }

  def playAll(): Unit = {
    play("http") {
      val server = Await.result(Http().newServerAt("127.0.0.1", 0).bind(Route.toFunction(route)), patience)
      val (reply, first) = get(server, "answered")
      Claims.causes(reply, first)
      Claims.received(reply, 1)
      Claims.sentBy(first, "(http)")
      val (lateReply, second) = get(server, "pending")
      Claims.causes(lateReply, second)
      val (third, fourth) = get(server, "plain")
      Claims.precedes(third, fourth)
      Claims.notBefore(first, third)
      Claims.notBefore(second, third)
    }
    play("httpFlow") {
      val server = Await.result(Http().newServerAt("127.0.0.1", 0).bindFlow(Route.toFlow(route)), patience)
      val (reply, sent) = get(server, "answered")
      Claims.mayCause(reply, sent)
    }
  }
}
