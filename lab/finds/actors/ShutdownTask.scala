import org.apache.pekko.Done
import org.apache.pekko.actor._
import scala.concurrent._

object Main extends Service {
  def play(role: List[String]): Unit = {
    val dock = system.actorOf(Props(new Dock))
    val (shutdown, added) = (CoordinatedShutdown(system), new java.util.concurrent.CountDownLatch(10))
    val stopping = Promise[Done]()
    shutdown.addTask("service-unbind", "stopping")(() => stopping.success(Done).future)
    for (flow <- List("task", "cancellable"); i <- 1 to 5) oncePaid(s"$flow/$i") { k =>
      val task = () => { dock ! Release(k); Future.successful(Done) }
      if (control) stopping.future.foreach(_ => task())
      else if (flow == "task") shutdown.addTask("service-stop", k)(task)
      else shutdown.addCancellableTask("service-stop", k)(task)
      expect(k, held = "paid", violated = "not-after")
      added.countDown()
    }
    added.await()
    Await.ready(system.terminate(), timeout.duration)
  }
}
