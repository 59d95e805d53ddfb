import scala.concurrent.ExecutionContext
import scala.concurrent.duration._

/** A thread that has sent nothing schedules a task whose first run takes place inside that call. */
object Main extends Case {
  def play(): Unit = for (i <- 1 to 10) {
    val k = s"atOnce/$i"
    expect(k, held = "paid", violated = "not-after")
    val runs = Iterator(Ack(k), Release(k))
    val task: Runnable = () => runs.nextOption().foreach(dock() ! _)
    val scheduler = system.scheduler
    blockingPool.execute(() => scheduler.scheduleWithFixedDelay(0.millis, 100.millis)(task)(ExecutionContext.parasitic))
  }
}
