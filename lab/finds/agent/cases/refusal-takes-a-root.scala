import java.util.concurrent.{ArrayBlockingQueue, CountDownLatch, ThreadPoolExecutor, TimeUnit}

/** The main thread's tasks fill a pool, and handlers' tasks are then run by their callers. In the control there is room. */
object Main extends Case {
  def play(): Unit = {
    val queue = new ArrayBlockingQueue[Runnable](if (control) 20 else 10)
    val pool = new ThreadPoolExecutor(1, 1, 1, TimeUnit.SECONDS, queue, new ThreadPoolExecutor.CallerRunsPolicy)
    val (gate, itsDock) = (new CountDownLatch(1), dock())
    Thread.sleep(3000)
    pool.execute(() => gate.await())
    for (i <- 1 to 10) pool.submit((() => itsDock ! Release(s"batch/$i")): Runnable)
    flow("batch", violated = "paid paid-cause") { (k, _) =>
      capture(k).foreach(_ => pool.submit((() => ()): Runnable))
    }
    Thread.sleep(1000)
    gate.countDown()
    pool.shutdown()
  }
}
