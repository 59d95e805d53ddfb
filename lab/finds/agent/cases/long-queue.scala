import java.util.concurrent.{CountDownLatch, Executors, TimeUnit}
import java.util.concurrent.atomic.AtomicLong

/** A batch queues a million tasks before it has sent anything. The control queues a thousand. */
object Main extends Harm {
  private def used() = { System.gc(); Runtime.getRuntime.totalMemory - Runtime.getRuntime.freeMemory }

  def play(): Unit = {
    val (pool, go, sum) = (Executors.newFixedThreadPool(1), new CountDownLatch(1), new AtomicLong)
    val before = used()
    pool.execute(() => go.await())
    for (i <- 1 to (if (control) 1000 else 1000000)) {
      pool.execute(() => sum.addAndGet(i))
      if (i == 200000) note(s"${(used() - before) / i} bytes for each waiting task")
    }
    go.countDown()
    pool.shutdown()
    pool.awaitTermination(1, TimeUnit.MINUTES)
  }
}
