import java.util.concurrent.LinkedBlockingQueue
import scala.concurrent.ExecutionContext
import scala.concurrent.duration._

/**
 * Two unrelated requests, each on a thread with no past, set a timer. One timer acknowledges and the other releases, so
 * each release is a race. The control runs the first timer on the dispatcher, and not on the scheduler's own thread.
 */
object Main extends Case {
  def play(): Unit = {
    val requests = new LinkedBlockingQueue[Runnable]
    val acceptor = new Thread(() => while (true) blockingPool.execute(requests.take()))
    acceptor.setDaemon(true)
    acceptor.start()
    for (i <- 1 to 10) {
      val k = s"timers/$i"
      val (ledger, itsDock) = (dock(), dock())
      expect(k, violated = "paid")
      val atOnce = if (control) dispatcher else ExecutionContext.parasitic
      val acknowledge: Runnable = () => ledger ! Ack(k)
      val release: Runnable = () => itsDock ! Release(k)
      requests.add(() => system.scheduler.scheduleOnce(10.millis, acknowledge)(atOnce))
      requests.add(() => system.scheduler.scheduleOnce(80.millis, release)(blockingPool))
      Thread.sleep(150)
    }
  }
}
