import java.util.concurrent.{Executors, SubmissionPublisher, TimeUnit}

/** Correct flows whose order passes through a publisher's buffer, or a wait for a pool's end. The control waits for futures. */
object Main extends Case {
  def play(): Unit = {
    flow("publisher", held = "paid") { (k, _) =>
      val publisher = new SubmissionPublisher[String]
      val paid = javaCapture(k, 50)
      // The subscriber is still busy with the first item when the second is handed in.
      publisher.consume { item =>
        if (item == k) release(k) else Thread.sleep(500)
      }
      publisher.submit("first")
      paid.thenRun(() => if (control) release(k) else publisher.submit(k))
    }
    flow("termination", held = "paid") { (k, _) =>
      val pool = Executors.newSingleThreadExecutor()
      val task = pool.submit(new Runnable { def run(): Unit = javaCapture(k).join() })
      pool.shutdown()
      if (control) task.get() else pool.awaitTermination(10, TimeUnit.SECONDS)
      release(k)
    }
  }
}
