import java.util.concurrent.{CompletableFuture, Executors}
import java.util.function.Function

/** A future hops to an executor with one thread. The control hops with a lambda of its own. */
object Main extends Case {
  def play(): Unit = {
    val single = Executors.newSingleThreadExecutor()
    val hop: Function[String, String] = if (control) it => it else Function.identity()
    flow("identity", held = "paid") { (k, _) =>
      single.execute(() => dock() ! Ack(k))
      CompletableFuture.completedFuture(k).thenApplyAsync(hop, single).thenAcceptAsync(release(_))
    }
  }
}
