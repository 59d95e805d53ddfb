/** Nobody joins the fiber that captures and then tells the audit. Its parent's end would cancel a slow capture. */
object Main extends Case {
  def play(): Unit = {
    import zio._
    def launch(work: Task[Any]) = Unsafe.unsafe(implicit unsafe => Runtime.default.unsafe.runToFuture(work))
    Unsafe.unsafe(implicit unsafe => Runtime.default.unsafe.run(ZIO.sleep(1.millis)))
    flow("audited", violated = "paid") { (k, _) =>
      val audit = dock()
      val pay = ZIO.fromFuture(_ => capture(k, 50)) *> ZIO.succeed(if (!control) audit ! Audit(k))
      launch(pay.fork *> ZIO.sleep(700.millis)).foreach(_ => release(k))
    }
  }
}
