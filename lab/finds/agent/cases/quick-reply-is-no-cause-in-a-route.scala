import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.server.Directives._
import scala.concurrent.Await
import scala.concurrent.duration._
import scala.sys.process._

/** A route starts two calls at once, and waits for each. Only the payment's speed differs in the control. */
object Main extends Case {
  def play(): Unit = {
    val port = sys.env("PORT").toInt + 9
    val route = parameter("k") { k =>
      val customer = lookUp(300)
      val paid = capture(k, if (control) 900 else 0)
      (onSuccess(customer) & onSuccess(paid)) { (_, _) => release(k); complete(k) }
    }
    Await.result(Http().newServerAt("127.0.0.1", port).bind(route), 30.seconds)
    for (i <- 1 to 10) {
      val k = s"route/$i"
      expect(k, held = "paid paid-cause")
      require(Seq("curl", "-s", "--noproxy", "*", s"http://127.0.0.1:$port/?k=$k").!!.trim == k)
    }
  }
}
