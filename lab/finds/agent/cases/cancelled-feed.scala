import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.model._
import org.apache.pekko.http.scaladsl.server.Directives._
import org.apache.pekko.stream.scaladsl.Source
import org.apache.pekko.util.ByteString
import scala.concurrent.Await
import scala.concurrent.duration._

object Main extends Case {
  override def settings = "pekko.http.server.enable-http2 = on"

  def feed(k: String) = HttpEntity(
    ContentTypes.`text/plain(UTF-8)`,
    Source.tick(0.millis, 200.millis, ByteString(k)).watchTermination()((_, end) => end.onComplete(_ => release(k)))
  )

  def payAndCancel(k: String)(response: HttpResponse) =
    response.entity.dataBytes.mapAsync(1)(_ => capture(k)).take(1).run()

  def play(): Unit = {
    val port = sys.env("PORT").toInt + 9
    val route = parameter("k")(k => onSuccess(lookUp(20))(_ => complete(feed(k))))
    Await.result(Http().newServerAt("127.0.0.1", port).bind(route), 30.seconds)
    val server = Http().connectionTo("127.0.0.1").toPort(port)
    for ((name, connection) <- List("http1" -> server.http(), "http2" -> server.http2WithPriorKnowledge()))
      flow(name, held = "paid", violated = "unpaid") { (k, _) =>
        if (control) dock() ! Ack(k)
        val request = Source.single(HttpRequest(uri = s"http://127.0.0.1:$port/?k=$k"))
        request.concat(Source.never).via(connection).runForeach(payAndCancel(k))
      }
  }
}
