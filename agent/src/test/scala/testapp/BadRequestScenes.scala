package testapp

import java.net.{HttpURLConnection, URI}
import org.apache.pekko.event.LoggingAdapter
import org.apache.pekko.http.ParsingErrorHandler
import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.model.{ErrorInfo, HttpResponse, StatusCode}
import org.apache.pekko.http.scaladsl.settings.ServerSettings
import scala.concurrent.Await
import testapp.CallClaims._

/** Requests that the server's parser refuses, and that the application's handler of such errors answers. */
final class BadRequestScenes(shared: Shared) extends TwoEnds(shared) {
  import shared._

  def playAll(): Unit = {
    NotingErrors.note = () => atServer.add()
    val settings = ServerSettings(Scene.config(
      """pekko.http.server.parsing { max-uri-length = 40, error-handler = "testapp.NotingErrors$" }"""))
    val binding = Http(system).newServerAt("127.0.0.1", 0).withSettings(settings).bindSync(_ => HttpResponse())
    val url = s"http://127.0.0.1:${Await.result(binding, patience).localAddress.getPort}/"
    def get(path: String) = {
      val call = URI.create(url + path).toURL.openConnection().asInstanceOf[HttpURLConnection]
      if (call.getResponseCode == 200) call.getInputStream.close()
    }
    for (turn <- List("first", "later")) play(s"bad-request-$turn") {
      if (turn == "later") step(get(""))
      val (asked, heard) = step { val note = mark(); get("x" * 60); (note, mark()) }
      val refused = atServer.next()
      crosses(asked, refused)
      crosses(refused, heard)
    }
  }
}

object NotingErrors extends ParsingErrorHandler {
  @volatile var note: () => Unit = _

  def handle(status: StatusCode, error: ErrorInfo, log: LoggingAdapter, settings: ServerSettings): HttpResponse = {
    note()
    HttpResponse(status)
  }
}
