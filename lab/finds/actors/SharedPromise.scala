import java.util.concurrent.ConcurrentHashMap
import org.apache.pekko.actor._
import scala.concurrent._

class Stashing extends Actor with Stash {
  def receive = { case Capture(k) => Main.publish(k); if (!Main.control) stash() }
}

class Busy extends Actor with Stash {
  def receive = { case Capture(k) => Main.publish(k); if (!Main.control) Thread.sleep(800) }
}

object Main extends Service {
  private val cache = new ConcurrentHashMap[String, Future[String]]

  def publish(k: String): Unit = {
    val promise = Promise[String]()
    cache.put(k, promise.future)
    promise.success(k)
  }

  def play(role: List[String]): Unit = for (i <- 1 to 3; flow <- List("wait", "callback"); k = s"$flow/$i") {
    val gate = system.actorOf(if (role == List("busy")) Props(new Busy) else Props(new Stashing))
    oncePaid(k)(gate ! Capture(_))
    while (!cache.containsKey(k)) Thread.sleep(1)
    Thread.sleep(300)
    oncePaid(s"reader-$k") { _ =>
      if (flow == "wait") release(Await.result(cache.get(k), timeout.duration))
      else cache.get(k).foreach(release)
    }
    expect(k, held = "paid", violated = "not-after")
    Thread.sleep(600)
  }
}
