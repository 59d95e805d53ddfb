import reactor.core.scheduler.Schedulers

/** Two tasks of one worker of `boundedElastic` on virtual threads (JDK 21 and later). The control has platform threads. */
object Main extends Case {
  def play(): Unit = {
    System.setProperty("reactor.schedulers.defaultBoundedElasticOnVirtualThreads", (!control).toString)
    Schedulers.boundedElastic.schedule(() => ())
    flow("worker", held = "paid", violated = "unpaid") { (k, _) =>
      val (worker, ledger, gate) = (Schedulers.boundedElastic.createWorker, dock(), dock())
      worker.schedule(() => ledger ! Ack(k))
      Thread.sleep(100)
      worker.schedule(() => gate ! Release(k))
    }
  }
}
