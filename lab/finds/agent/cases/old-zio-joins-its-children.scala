/** On ZIO 2.0, nobody joins the fiber that captures. CONTROL=1 forks it as a daemon. */
object Main extends Case {
  def play(): Unit = {
    import zio._
    def launch(work: Task[Any]) = Unsafe.unsafe(implicit unsafe => Runtime.default.unsafe.runToFuture(work))
    Unsafe.unsafe(implicit unsafe => Runtime.default.unsafe.run(ZIO.sleep(1.millis)))
    flow("forgotten", violated = "paid") { (k, _) =>
      val pay = ZIO.fromFuture(_ => capture(k, 50))
      launch((if (control) pay.forkDaemon else pay.fork) *> ZIO.sleep(700.millis)).foreach(_ => release(k))
    }
  }
}
