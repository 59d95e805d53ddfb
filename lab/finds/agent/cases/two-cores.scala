import java.util.concurrent.{CompletableFuture, TimeUnit}

/** With two cores or fewer, JDK 17's default executor starts a thread for each task. */
object Main extends Case {
  def play(): Unit = {
    flow("delayed", held = "paid paid-cause") { (k, _) =>
      capture(k).foreach(_ => CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS).execute(() => release(k)))
    }
    flow("default", held = "paid paid-cause") { (k, _) =>
      capture(k).foreach(_ => new CompletableFuture[Int]().defaultExecutor.execute(() => release(k)))
    }
  }
}
