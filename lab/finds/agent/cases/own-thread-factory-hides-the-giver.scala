import io.netty.util.concurrent.DefaultEventExecutorGroup
import java.util.concurrent._

/** A task follows its giver, also if the application's factory has wrapped the pool's threads. */
object Main extends Case {
  val logging: ThreadFactory = worker =>
    if (control) new Thread(worker)
    else new Thread(() => try worker.run() catch { case failure: Throwable => failure.printStackTrace() })

  def gives(name: String, pool: Executor): Unit = {
    for (_ <- 1 to 4) pool.execute(() => ())
    flow(name, held = "paid", violated = "unpaid") { (k, _) => dock() ! Ack(k); pool.execute(() => release(k)) }
  }

  def play(): Unit = {
    gives("tomcat", new org.apache.tomcat.util.threads.ThreadPoolExecutor(4, 4, 1, TimeUnit.MINUTES, new LinkedBlockingQueue, logging))
    gives("netty", new DefaultEventExecutorGroup(4, logging))
  }
}
