import java.net.URI
import java.net.http.{HttpClient, HttpRequest, HttpResponse}
import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.model.{ContentTypes, HttpEntity}
import org.apache.pekko.http.scaladsl.server.Directives._
import org.apache.pekko.pattern.after
import org.apache.pekko.stream.scaladsl.Source
import org.apache.pekko.util.ByteString
import play.api.libs.ws.ahc.StandaloneAhcWSClient
import scala.concurrent.Await
import scala.concurrent.duration._
import scala.util.Try

object Main extends Service {
  def receipt(k: String) = after(500.millis)(capture(k)).map { _ =>
    if (control) ByteString("paid") else throw new IllegalStateException("no printer")
  }

  def play(role: List[String]): Unit = role match {
    case List("payments") =>
      val route = path(Remaining) { k =>
        val body = Source.single(ByteString("receipt: ")).concatLazy(Source.lazyFuture(() => receipt(k)))
        complete(HttpEntity(ContentTypes.`text/plain(UTF-8)`, body))
      }
      Await.result(Http().newServerAt("127.0.0.1", port + 40).bind(route), 1.minute)
    case List("docks") =>
      val (jdk, ws) = (HttpClient.newHttpClient, StandaloneAhcWSClient())
      val clients = Map[String, URI => Any](
        "jdk" -> (uri => jdk.send(HttpRequest.newBuilder(uri).build, HttpResponse.BodyHandlers.ofString)),
        "url" -> (_.toURL.openStream.readAllBytes),
        "play" -> (uri => Await.result(ws.url(uri.toString).get(), 1.minute)))
      for ((flow, get) <- clients; i <- 1 to 5; k = s"$flow/$i") {
        require(Try(get(URI.create(s"http://127.0.0.1:${port + 40}/$k"))).isSuccess == control)
        release(k)
        expect(k, held = "paid", violated = "not-after")
      }
  }
}
