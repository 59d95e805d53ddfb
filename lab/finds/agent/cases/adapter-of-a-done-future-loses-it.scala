import org.springframework.util.concurrent.CompletableToListenableFutureAdapter

/** A library's adapter keeps a future's result, and calls the application with it. The reply is back before that is made. */
object Main extends Case {
  def play(): Unit = {
    new CompletableToListenableFutureAdapter[AnyRef](javaCapture("warm-up")).get()
    flow("spring", held = "paid") { (k, _) =>
      val paid = new java.util.concurrent.CompletableFuture[AnyRef]
      capture(k, if (control) 1500 else 0).foreach(paid.complete)
      Thread.sleep(500)
      new CompletableToListenableFutureAdapter[AnyRef](paid).addCallback((_: AnyRef) => release(k), (_: Throwable) => ())
    }
  }
}
