/** A correct flow: a step waits for its own ask through a read-only stage. In the control the reply has not come yet. */
object Main extends Case {
  def play(): Unit = flow("minimal", held = "paid paid-cause") { (k, _) =>
    val reply = javaCapture(k, if (control) 100 else 0)
    while (!control && !reply.isDone) Thread.sleep(1)
    reply.minimalCompletionStage.toCompletableFuture.join()
    release(k)
  }
}
