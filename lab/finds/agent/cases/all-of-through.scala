import java.util.concurrent.CompletableFuture

/** A thread waits for 64 futures at once, of which one is the Ack's, and then releases. The control has 20. */
object Main extends Case {
  def play(): Unit = for (i <- 1 to 10) {
    val k = s"all-of/$i"
    expect(k, held = "paid", violated = "not-paid")
    val itsDock = dock()
    blockingPool.execute { () =>
      val jobs = Ack(k) +: List.fill(if (control) 19 else 63)("priced")
      CompletableFuture.allOf(jobs.map(job => CompletableFuture.runAsync(() => itsDock ! job)): _*).join()
      release(k)
    }
    Thread.sleep(100)
  }
}
