import io.netty.util.concurrent.DefaultEventExecutorGroup
import java.util.concurrent._

/** One step gives two tasks to an executor with one thread. The second is a future's. */
object Main extends Case {
  def two(name: String, executor: => Executor): Unit =
    flow(name, held = "paid", violated = "unpaid") { (k, _) =>
      val loop = executor
      loop.execute(() => dock() ! Ack(k))
      if (control) loop.execute(() => release(k)) else CompletableFuture.runAsync(() => release(k), loop)
    }

  def play(): Unit = {
    val group = new DefaultEventExecutorGroup(4)
    two("netty", group.next())
    two("tomcat", new org.apache.tomcat.util.threads.ThreadPoolExecutor(1, 1, 1, TimeUnit.MINUTES, new LinkedBlockingQueue))
  }
}
