import java.util.concurrent._

/** Executors that run one task at a time, in order. The control makes each with a core of one. */
object Main extends Case {
  def play(): Unit = {
    def inTurn(name: String)(make: => ExecutorService) =
      flow(name, held = "paid", violated = "unpaid") { (k, _) =>
        val executor = if (control) Executors.newScheduledThreadPool(1) else make
        val (ledger, gate) = (dock(), dock())
        executor.execute { () => Thread.sleep(5); ledger ! Ack(k) }
        executor.execute(() => gate ! Release(k))
      }
    inTurn("scheduled0")(Executors.newScheduledThreadPool(0))
    inTurn("core0")(new ThreadPoolExecutor(0, 4, 60, TimeUnit.SECONDS, new LinkedBlockingQueue[Runnable]))
    // Its greatest size is 1, so it cannot add a thread for one that blocks.
    inTurn("forkJoin1")(new ForkJoinPool(1, ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true, 1, 1, 1, _ => true, 60, TimeUnit.SECONDS))
  }
}
