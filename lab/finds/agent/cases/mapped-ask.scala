import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.server.Directives._
import scala.concurrent.duration._
import scala.concurrent.{Await, Future}
import scala.sys.process._

object Main extends Case {
  def paid(k: String): Future[AnyRef] = if (control) capture(k, 50) else capture(k, 50).map(_.k)

  def play(): Unit = {
    val port = sys.env("PORT").toInt + 9
    val route = parameter("k")(k => onComplete(paid(k)) { _ => release(k); complete(k) })
    Await.result(Http().newServerAt("127.0.0.1", port).bind(route), 30.seconds)
    for (i <- 1 to 10) {
      val k = s"route/$i"
      expect(k, held = "paid-through paid-cause", violated = "unpaid")
      require(Seq("curl", "-s", "--noproxy", "*", s"http://127.0.0.1:$port/?k=$k").!!.trim == k)
    }
    flow("actor", held = "paid-through paid-cause", violated = "unpaid")((k, _) => paid(k).foreach(_ => release(k)))
  }
}
