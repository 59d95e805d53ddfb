import zio._

/** A scoped fiber that nobody joins ends before `forkScoped` has returned. With CONTROL=1 it starts only afterwards. */
object Main extends Case {
  def play(): Unit = {
    Unsafe.unsafe(implicit unsafe => Runtime.default.unsafe.run(ZIO.sleep(1.millis)))
    // This makes sure what otherwise takes a parent that loses its core.
    val atOnce = Executor.fromJavaExecutor(_.run())
    flow("quick", violated = "paid") { (k, _) =>
      val paid = capture(k)
      val pay = ZIO.sleep(100.millis).when(control) *> ZIO.fromFuture(_ => paid)
      val work = ZIO.scoped(ZIO.sleep(300.millis) *> pay.forkScoped.onExecutor(atOnce) *> ZIO.sleep(500.millis))
      Unsafe.unsafe(implicit unsafe => Runtime.default.unsafe.fork(work *> ZIO.succeed(release(k))))
    }
  }
}
