import java.util.concurrent.{CountDownLatch, LinkedBlockingQueue, ThreadPoolExecutor, TimeUnit}

/** The main thread gives a pool some tasks and empties its queue. Callbacks then put the very same tasks straight in it. The control's are new. */
object Main extends Case {
  def play(): Unit = {
    val pool = new ThreadPoolExecutor(1, 1, 1, TimeUnit.SECONDS, new LinkedBlockingQueue[Runnable])
    val (gate, itsDock) = (new CountDownLatch(1), dock())
    def task(k: String): Runnable = () => itsDock ! Release(k)
    val tasks = (1 to 10).map(i => s"put/$i" -> task(s"put/$i")).toMap
    Thread.sleep(3000)
    pool.execute(() => gate.await())
    tasks.values.foreach(pool.execute)
    pool.getQueue.clear()
    gate.countDown()
    flow("put", held = "paid paid-cause") { (k, _) =>
      capture(k).foreach(_ => pool.getQueue.put(if (control) task(k) else tasks(k)))
    }
  }
}
