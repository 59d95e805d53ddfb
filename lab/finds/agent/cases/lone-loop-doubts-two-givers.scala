import java.util.concurrent._

/** Two actors give a task each to a library's pool of one thread, one after the other. The control's is the JDK's. */
object Main extends Case {
  def play(): Unit = {
    val pool: Executor =
      if (control) Executors.newSingleThreadExecutor()
      else new org.apache.tomcat.util.threads.ThreadPoolExecutor(1, 1, 1, TimeUnit.MINUTES, new LinkedBlockingQueue[Runnable])
    flow("two")((k, _) => pool.execute(() => dock() ! Ack(k)))
    Thread.sleep(1000)
    flow("two", held = "paid")((k, _) => pool.execute(() => release(k)))
  }
}
