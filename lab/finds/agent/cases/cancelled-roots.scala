import java.util.concurrent.{CountDownLatch, FutureTask, LinkedBlockingQueue, ThreadPoolExecutor, TimeUnit}

/** The main thread cancels some tasks. After the queue has emptied, callbacks put theirs straight in it. The control cancels none. */
object Main extends Case {
  def play(): Unit = {
    val pool = new ThreadPoolExecutor(1, 1, 1, TimeUnit.SECONDS, new LinkedBlockingQueue[Runnable])
    val (gate, itsDock) = (new CountDownLatch(1), dock())
    Thread.sleep(3000)
    pool.execute(() => gate.await())
    val early = (1 to 10).map(_ => pool.submit((() => ()): Runnable))
    if (!control) early.foreach(_.cancel(false))
    gate.countDown()
    Thread.sleep(1000)
    flow("put", held = "paid paid-cause") { (k, _) =>
      capture(k).foreach(_ => pool.getQueue.put(new FutureTask[Unit](() => itsDock ! Release(k))))
    }
  }
}
