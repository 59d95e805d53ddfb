import java.util.concurrent.CompletableFuture

/** A correct flow: the Ack's callback sets a future's value, by obtrudeValue or in the control by complete. */
object Main extends Case {
  def play(): Unit = flow("obtrude", held = "paid paid-cause") { (k, _) =>
    val paid = new CompletableFuture[Int]
    paid.whenComplete((_, _) => release(k))
    capture(k).foreach(_ => if (control) paid.complete(1) else paid.obtrudeValue(1))
  }
}
