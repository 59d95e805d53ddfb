package testapp

import java.net.URI
import java.net.http.{HttpClient, HttpRequest => JdkRequest}
import java.net.http.HttpResponse.BodyHandlers
import java.util.concurrent.{LinkedBlockingQueue, Flow => JdkFlow}
import org.apache.pekko.actor.ActorSystem
import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.model._
import org.apache.pekko.http.scaladsl.settings.ServerSettings
import org.apache.pekko.stream.KillSwitches
import org.apache.pekko.stream.scaladsl.{Flow, Keep, Sink, Source}
import org.apache.pekko.util.ByteString
import scala.concurrent.{Await, Future, Promise}
import scala.concurrent.duration._
import testapp.CallClaims._

/** A client stops reading a response that never ends, and the server acts on that. */
final class CancelledBodyScenes(shared: Shared) extends TwoEnds(shared) {
  import shared.{patience, step, take}
  private implicit val actors: ActorSystem = shared.system
  import actors.dispatcher

  /** Gets a response's headers, and returns what cancels its body. */
  private type Client = String => () => Unit

  def playAll(): Unit = for (http2 <- List(false, true)) {
    val settings = ServerSettings(Scene.config(s"pekko.http.server.preview.enable-http2 = $http2"))
    val binding = Http().newServerAt("127.0.0.1", 0).withSettings(settings).bindSync(_ => feed)
    val port = Await.result(binding, patience).localAddress.getPort
    val connection = Http().connectionTo("127.0.0.1").toPort(port)
    val jdk = HttpClient.newHttpClient()
    val clients = List[(String, Client)](
      "pool" -> pekko(Http().singleRequest(_)),
      "connection" -> through(if (http2) connection.http2WithPriorKnowledge() else connection.http()),
      "jdkStream" -> { url => val body = jdk.send(to(url), BodyHandlers.ofInputStream()).body; () => body.close() },
      "jdkSubscriber" -> subscribes(jdk),
      "url" -> { url => val body = URI.create(url).toURL.openStream(); () => body.close() })
    for ((name, client) <- clients) shared.play(s"$name-cancels-feed-${if (http2) 2 else 1}") {
      val cancel = step(client(s"http://127.0.0.1:$port/"))
      crosses(markAnd(cancel()), atServer.next())
    }
  }

  private def feed: HttpResponse = {
    val lines = Source.tick(0.millis, 5.millis, ByteString("line\n"))
    val watched = lines.watchTermination()((_, end) => end.onComplete(_ => atServer.add()))
    HttpResponse(entity = HttpEntity(ContentTypes.`text/plain(UTF-8)`, watched))
  }

  private def to(url: String) = JdkRequest.newBuilder(URI.create(url)).build()

  private def pekko(send: HttpRequest => Future[HttpResponse]): Client = { url =>
    val body = Await.result(send(HttpRequest(uri = url)), patience).entity.dataBytes
    val switch = body.viaMat(KillSwitches.single)(Keep.right).to(Sink.ignore).run()
    () => switch.shutdown()
  }

  private def through(flow: Flow[HttpRequest, HttpResponse, Any]): Client = pekko { request =>
    val response = Promise[HttpResponse]()
    Source.single(request).concat(Source.maybe).via(flow).runForeach(response.success)
    response.future
  }

  private def subscribes(jdk: HttpClient): Client = { url =>
    val subscriptions = new LinkedBlockingQueue[JdkFlow.Subscription]
    jdk.sendAsync(to(url), BodyHandlers.fromLineSubscriber(new JdkFlow.Subscriber[String] {
      def onSubscribe(subscription: JdkFlow.Subscription): Unit = { subscription.request(Long.MaxValue); subscriptions.add(subscription) }
      def onNext(line: String): Unit = ()
      def onError(failure: Throwable): Unit = ()
      def onComplete(): Unit = ()
    }))
    val subscription = take(subscriptions)
    () => subscription.cancel()
  }
}
