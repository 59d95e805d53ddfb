import java.util.concurrent.{Executors, TimeUnit}
import org.apache.pekko.actor._

/** Audits an order's rows on a pool of its own, waits for the pool's end, and releases the order. */
class Loader(rows: Int, dock: ActorRef) extends Actor {
  def receive = { case k: String =>
    val pool = Executors.newFixedThreadPool(4)
    for (row <- 1 to rows) pool.execute(() => dock ! (if (row == 1) Audit(k) else "priced"))
    pool.shutdown()
    pool.awaitTermination(1, TimeUnit.MINUTES)
    dock ! Release(k)
  }
}

/** The control has 20 rows in place of 40. */
object Main extends Case {
  def play(): Unit = for (i <- 1 to 10) {
    val k = s"rows/$i"
    val itsDock = dock()
    expect(k, held = "audited", violated = "not-audited")
    system.actorOf(Props(new Loader(if (control) 20 else 40, itsDock))) ! k
    Thread.sleep(100)
  }
}
