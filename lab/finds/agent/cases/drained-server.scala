import java.util.concurrent.CountDownLatch
import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.server.Directives._
import scala.concurrent.Await
import scala.concurrent.duration._
import scala.sys.process._

object Main extends Case {
  def play(): Unit = {
    val port = sys.env("PORT").toInt + 9
    val begun = new CountDownLatch(5)
    val route = parameter("k") { k =>
      begun.countDown()
      Thread.sleep(800)
      dock() ! Ack(k)
      if (control) onSuccess(lookUp(50))(_ => complete(k)) else complete(k)
    }
    val binding = Await.result(Http().newServerAt("127.0.0.1", port).bind(route), 30.seconds)
    for (i <- 1 to 5) {
      val k = s"last/$i"
      expect(k, held = "paid", violated = "unpaid")
      Seq("curl", "-so", "/dev/null", "--noproxy", "*", s"http://127.0.0.1:$port/?k=$k").run()
    }
    require(begun.await(30, SECONDS))
    Await.result(binding.terminate(20.seconds), 30.seconds)
    for (i <- 1 to 5) release(s"last/$i")
  }
}
