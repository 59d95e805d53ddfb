import java.util.concurrent.{CompletableFuture, TimeUnit}

/**
 * A correct flow: the callback releases only if it is given the result of the payment's future. That is null, or in the
 * control a text. The other future fires the callback, but the payment is there before its busy executor runs it.
 */
object Main extends Case {
  def play(): Unit = flow("either", held = "paid paid-cause") { (k, _) =>
    val paid = javaCapture(k, 60).thenApply[String](_ => if (control) "paid" else null)
    val late = javaTimer(5).thenApply[String](_ => "late")
    val busy = CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS)
    paid.acceptEitherAsync(late, (result: String) => if (result != "late") release(k), busy)
  }
}
