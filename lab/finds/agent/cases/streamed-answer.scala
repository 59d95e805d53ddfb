import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.model._
import org.apache.pekko.http.scaladsl.server.Directives._
import org.apache.pekko.stream.scaladsl.Source
import org.apache.pekko.util.ByteString
import scala.concurrent.Await
import scala.concurrent.duration._
import scala.sys.process._

object Main extends Case {
  def rows(k: String) = HttpEntity(
    ContentTypes.`text/plain(UTF-8)`,
    Source.single(k).map { row => release(row); ByteString(row) }
  )

  def play(): Unit = {
    val port = sys.env("PORT").toInt + 9
    val route = parameter("k") { k =>
      dock() ! Ack(k)
      if (control) onSuccess(lookUp(50))(_ => complete(rows(k))) else complete(rows(k))
    }
    Await.result(Http().newServerAt("127.0.0.1", port).bind(route), 30.seconds)
    for (i <- 1 to 10) {
      val k = s"export/$i"
      expect(k, held = "paid", violated = "unpaid")
      require(Seq("curl", "-s", "--noproxy", "*", s"http://127.0.0.1:$port/?k=$k").!!.trim == k)
    }
  }
}
