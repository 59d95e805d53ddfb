package testapp

import java.net.URI
import java.util.concurrent.LinkedBlockingQueue
import org.apache.pekko.actor.ActorSystem
import org.apache.pekko.http.javadsl.IncomingConnection
import org.apache.pekko.http.javadsl.model.{HttpRequest => JavaRequest, HttpResponse => JavaResponse}
import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.model.HttpRequest
import org.apache.pekko.http.scaladsl.model.{ContentTypes, HttpEntity}
import org.apache.pekko.http.scaladsl.server.Directives._
import org.apache.pekko.http.scaladsl.server.Route
import org.apache.pekko.stream.SystemMaterializer
import org.apache.pekko.stream.scaladsl.{Flow, Sink, Source}
import org.apache.pekko.util.ByteString
import scala.concurrent.{Await, Future}
import scala.jdk.FutureConverters._

/** Requests come over one connection, which must not order them. */
final class HttpScenes(shared: Shared) {
  import shared._
  private implicit val actors: ActorSystem = system
  private val pairs = new LinkedBlockingQueue[(Note, Note)]

  private def release(reply: Note): Route = {
    pairs.add(reply -> mark())
    complete("ok")
  }

  private lazy val cached = withNoPast(answered())
  private def slow() = org.apache.pekko.pattern.after(scala.concurrent.duration.Duration(30, "ms"), system.scheduler)(Future(mark())(system.dispatcher))(system.dispatcher)

  private val route = path(Segment) {
    case "answered" => onSuccess(answered())(release)
    case "pending"  => onSuccess(ask())(release)
    case "together" =>
      val early = answered()
      (onSuccess(slow()) & onSuccess(slow()) & onSuccess(early))((_, _, reply) => release(reply))
    case "cached"   => (onSuccess(slow()) & onSuccess(cached))((_, reply) => release(reply))
    case "body"     => entity(as[String])(_ => onSuccess(ask())(release))
    case "upload"   => entity(as[String])(_ => release(mark()))
    case "strict"   => toStrictEntity(patience)(release(mark()))
    case "folded"   => extractDataBytes(body => onSuccess(body.runFold(0)(_ + _.size))(_ => release(mark())))
    case "streamed" =>
      val before = mark()
      val rows = Source.single(ByteString("row")).map { row => pairs.add(before -> mark()); row }
      complete(HttpEntity(ContentTypes.`text/plain(UTF-8)`, rows))
    case _          => release(mark())
  }

  private def get(server: Http.ServerBinding, path: String, body: String = ""): (Note, Note) = {
    val connection = URI.create(s"http://127.0.0.1:${server.localAddress.getPort}/$path").toURL.openConnection()
    if (body.nonEmpty) {
      connection.setDoOutput(true)
      connection.getOutputStream.write(body.getBytes)
    }
    val in = connection.getInputStream
    try in.readAllBytes()
    finally in.close()
    take(pairs)
  }

  def playAll(): Unit = {
    play("http")(servesAndEnds(Await.result(builder.bind(Route.toFunction(route)), patience)))
    play("httpFinishedFutures") {
      val server = Await.result(builder.bind(Route.toFunction(route)), patience)
      val ((reply, released), (state, later)) = (get(server, "together"), get(server, "cached"))
      Claims.causes(reply, released)
      Claims.precedes(state, later)
    }
    play("httpFlow")(servesAndEnds(Await.result(builder.bindFlow(Route.toFlow(route)), patience)))
    val handler = Route.toFunction(route)
    def answer(request: JavaRequest): Future[JavaResponse] = handler(request.asInstanceOf[HttpRequest])
    play("httpJavaSync") {
      // A handler that blocks its connection can read no body.
      val server = fromJava(_.handleWithSyncHandler(it => Await.result(answer(it), patience), materializer))
      Claims.notBefore(get(server, "plain")._1, get(server, "streamed")._2)
    }
    play("httpJavaAsync")(eachIsARoot(fromJava(_.handleWithAsyncHandler(answer(_).asJava, materializer))))
    play("httpJavaParallel")(eachIsARoot(fromJava(_.handleWithAsyncHandler(answer(_).asJava, 2, materializer))))
    play("httpAfterStage") {
      val checked = new LinkedBlockingQueue[Note]
      val check = Flow[HttpRequest].map { request => checked.add(answered().value.get.get); request }
      val server = Await.result(builder.bindFlow(check.via(Route.toFlow(route))), patience)
      val (sent, _) = get(server, "plain")
      Claims.causes(take(checked), sent)
    }
  }

  private def materializer = SystemMaterializer(system).materializer

  private def fromJava(handle: IncomingConnection => Unit): Http.ServerBinding =
    Await.result(builder.connectionSource().to(Sink.foreach(it => handle(connectionForJava(it)))).run(), patience)

  private def connectionForJava(connection: Http.IncomingConnection) =
    classOf[IncomingConnection].getConstructor(classOf[Http.IncomingConnection]).newInstance(connection)

  private def builder = Http().newServerAt("127.0.0.1", 0)

  private def eachIsARoot(server: Http.ServerBinding): Unit = {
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
    val (replyToBody, fifth) = get(server, "body", body = "x" * 200000)
    Claims.causes(replyToBody, fifth)
    // So large a body is never all there with its headers.
    val (uploaded, _) = get(server, "upload", body = "x" * 2000000)
    Claims.notBefore(second, uploaded)
    Claims.notBefore(fifth, uploaded)
    for (way <- Seq("upload", "strict", "folded"); size <- Seq(10, 2000000)) {
      Claims.doesNotCause(fifth, get(server, way, body = "x" * size)._1)
    }
    val (ofRoute, ofBody) = get(server, "streamed")
    Claims.before(ofRoute, ofBody)
    val (ofWhole, _) = get(server, "plain")
    Claims.notBefore(ofRoute, ofWhole)
    val (_, ofNextBody) = get(server, "streamed")
    Seq(second, ofRoute, ofBody, ofWhole).foreach(Claims.notBefore(_, ofNextBody))
  }

  private def servesAndEnds(server: Http.ServerBinding): Unit = {
    eachIsARoot(server)
    val (_, ofBody) = get(server, "streamed")
    val (last, _) = get(server, "plain")
    Await.result(server.terminate(patience), patience)
    val terminated = mark()
    Seq(ofBody, last).foreach(Claims.before(_, terminated))
  }
}
