import kotlinx.coroutines.{Dispatchers, ExecutorsKt}

/** Two unrelated actors each give one task to `Dispatchers.IO.asExecutor()`. The control uses a pool of the JDK's. */
object Main extends Case {
  def play(): Unit =
    for ((name, threads) <- List("io" -> Dispatchers.getIO, "default" -> Dispatchers.getDefault)) {
      val executor = if (control) java.util.concurrent.Executors.newFixedThreadPool(2) else ExecutorsKt.asExecutor(threads)
      flow(name) { (k, _) => val ledger = dock(); executor.execute(() => ledger ! Ack(k)) }
      Thread.sleep(300)
      flow(name, held = "unpaid", violated = "paid") { (k, _) => val gate = dock(); executor.execute(() => gate ! Release(k)) }
    }
}
