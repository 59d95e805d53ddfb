import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.model._
import org.apache.pekko.http.scaladsl.server.Directives._
import org.apache.pekko.pattern.ask
import org.apache.pekko.stream.scaladsl.Source
import org.apache.pekko.util.ByteString
import scala.concurrent.Await
import scala.concurrent.duration._
import scala.sys.process._

object Main extends Case {
  def row(k: String): ByteString = { release(k); ByteString(k) }

  def play(): Unit = {
    val port = sys.env("PORT").toInt + 9
    val text = ContentTypes.`text/plain(UTF-8)`
    val route = parameter("k") { k =>
      onSuccess(payment() ? Capture(k, 50)) { _ =>
        if (control) complete(HttpEntity(text, row(k))) else complete(HttpEntity(text, Source.single(k).map(row)))
      }
    }
    Await.result(Http().newServerAt("127.0.0.1", port).bind(route), 30.seconds)
    for (i <- 1 to 10) {
      val k = s"export/$i"
      expect(k, held = "paid-through", violated = "unpaid")
      require(Seq("curl", "-s", "--noproxy", "*", s"http://127.0.0.1:$port/?k=$k").!!.trim == k)
    }
  }
}
