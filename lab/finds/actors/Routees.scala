import org.apache.pekko.actor._
import org.apache.pekko.routing._

class Worker(k: String) extends Actor {
  override def preStart(): Unit = { Main.release(k); Main.started.countDown() }
  def receive = PartialFunction.empty
}

class Boss(child: Props) extends Actor {
  context.actorOf(child)
  def receive = PartialFunction.empty
}

object Main extends Service {
  val started = new java.util.concurrent.CountDownLatch(20)

  def play(role: List[String]): Unit = {
    for (flow <- List("top-level", "child"); i <- 1 to 10) oncePaid(s"$flow/$i") { k =>
      val worker = Props(new Worker(k))
      val pool = if (control) worker else RoundRobinPool(1).props(worker)
      system.actorOf(if (flow == "child") Props(new Boss(pool)) else pool)
      expect(k, held = "paid", violated = "not-after")
    }
    started.await()
  }
}
