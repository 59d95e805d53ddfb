import org.apache.pekko.actor._
import org.apache.pekko.routing._

/** An actor sends an ack and grows its pool. The second routee's start sends. */
object Main extends Case {
  def play(): Unit = {
    dock()
    Thread.sleep(4000)
    flow("grown", held = "direct", violated = "indirect") { (k, context) =>
      val born = new java.util.concurrent.atomic.AtomicInteger
      val routee = Props(new Dock { if (born.incrementAndGet() == 2) release(k) })
      def pool(size: Int) = context.actorOf(RoundRobinPool(size).props(routee))
      val old = pool(1)
      while (born.get == 0) Thread.sleep(10)
      dock() ! Ack(k)
      if (control) pool(1) else old ! AdjustPoolSize(1)
    }
  }
}
