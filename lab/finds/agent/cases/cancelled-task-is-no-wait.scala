import java.util.concurrent.{Executors, TimeUnit}

/** The step goes on once it finds that the payment has cancelled its timer. */
object Main extends Case {
  def play(): Unit = {
    val timers = Executors.newScheduledThreadPool(2)
    flow("timer", held = "paid") { (k, _) =>
      val deadline: java.util.concurrent.Future[_] =
        if (control) new java.util.concurrent.CompletableFuture[Int] else timers.schedule((() => ()): Runnable, 1, TimeUnit.HOURS)
      capture(k).foreach(_ => deadline.cancel(false))
      while (!deadline.isDone) Thread.sleep(1)
      release(k)
    }
  }
}
