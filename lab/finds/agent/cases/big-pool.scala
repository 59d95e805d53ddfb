import java.util.concurrent.{Executors, TimeUnit}
import org.apache.pekko.actor._

/** Prices an order's rows on a pool of its own, and releases it with no regard to the payment. */
class Loader(rows: Int, dock: ActorRef) extends Actor {
  def receive = { case Audit(k) =>
    val pool = Executors.newFixedThreadPool(4)
    for (_ <- 1 to rows) pool.execute(() => dock ! "priced")
    pool.shutdown()
    pool.awaitTermination(1, TimeUnit.MINUTES)
    dock ! Release(k)
  }
}

object Main extends Case {
  def play(): Unit = for (i <- 1 to 10) {
    val k = s"unpaid/$i"
    val itsDock = dock()
    val loader = system.actorOf(Props(new Loader(if (control) 4000 else 5000, itsDock)))
    expect(k, violated = "paid paid-cause")
    payment().tell(Capture(k), dock())
    Thread.sleep(100)
    loader ! Audit(k)
    Thread.sleep(300)
  }
}
