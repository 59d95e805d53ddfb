import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.model._
import org.apache.pekko.http.scaladsl.server.Directives._
import org.apache.pekko.stream.scaladsl.Source
import org.apache.pekko.util.ByteString
import scala.concurrent.Await
import scala.concurrent.duration._
import scala.sys.process._

/** One request pays, another's streamed response releases, and nothing in the application orders them. */
object Main extends Case {
  def row(k: String): ByteString = { release(k); ByteString(k) }

  def play(): Unit = {
    val port = sys.env("PORT").toInt + 9
    val text = ContentTypes.`text/plain(UTF-8)`
    val route = parameter("k") { k =>
      path("pay") {
        dock() ! Ack(k)
        if (sys.env.contains("BOTH_STREAM")) complete(HttpEntity(text, Source.single(ByteString(k)))) else complete(k)
      } ~ path("release") {
        if (control) complete(HttpEntity(text, row(k))) else complete(HttpEntity(text, Source.single(k).map(row)))
      }
    }
    Await.result(Http().newServerAt("127.0.0.1", port).bind(route), 30.seconds)
    def request(verb: String, k: String) = Seq("-sf", "--noproxy", "*", s"http://127.0.0.1:$port/$verb?k=$k")
    Thread.sleep(4000)
    for (name <- List("one-connection", "two-connections"); i <- 1 to 5) {
      val k = s"$name/$i"
      expect(k, held = "unpaid", violated = "paid")
      val (pay, let) = (request("pay", k), request("release", k))
      for (call <- if (name == "one-connection") List(pay ++ Seq("--next") ++ let) else List(pay, let)) {
        ("curl" +: call).!!
        Thread.sleep(100)
      }
    }
  }
}
