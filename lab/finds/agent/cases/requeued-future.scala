import java.util.concurrent.{CountDownLatch, FutureTask, LinkedBlockingQueue, ThreadPoolExecutor, TimeUnit}

/** Actors give a pool futures, which a pause takes out of its queue. Callbacks on an ack give them back. The control's are new. */
object Main extends Case {
  def play(): Unit = {
    val pool = new ThreadPoolExecutor(2, 2, 1, TimeUnit.SECONDS, new LinkedBlockingQueue[Runnable])
    val (gate, itsDock) = (new CountDownLatch(1), dock())
    def task(k: String) = new FutureTask[Unit](() => itsDock ! Release(k))
    val tasks = (1 to 10).map(i => s"back/$i" -> task(s"back/$i")).toMap
    Thread.sleep(3000)
    (1 to 2).foreach(_ => pool.execute(() => gate.await()))
    flow("first")((k, _) => pool.execute(tasks(k.replace("first", "back"))))
    Thread.sleep(500)
    tasks.values.foreach(pool.remove)
    gate.countDown()
    Thread.sleep(5000)
    flow("back", held = "paid paid-cause") { (k, _) =>
      capture(k).foreach(_ => pool.execute(if (control) task(k) else tasks(k)))
    }
  }
}
