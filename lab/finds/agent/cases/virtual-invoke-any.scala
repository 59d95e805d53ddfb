import java.util.concurrent.{Callable, ExecutorService, Executors}

/** Correct: a step pays on a virtual thread, waits for that, and releases. It needs JDK 21 or later. */
object Main extends Case {
  def play(): Unit = {
    val threads = classOf[Executors].getMethod("newVirtualThreadPerTaskExecutor").invoke(null).asInstanceOf[ExecutorService]
    flow("any", held = "paid paid-cause") { (k, _) =>
      val tasks = java.util.List.of[Callable[AnyRef]](() => javaCapture(k, 20).join())
      if (control) threads.invokeAll(tasks) else threads.invokeAny(tasks)
      release(k)
    }
  }
}
