import io.micrometer.core.instrument.binder.jvm.ExecutorServiceMetrics
import io.micrometer.core.instrument.simple.SimpleMeterRegistry
import io.netty.util.concurrent.{DefaultEventExecutorGroup, Future, FutureListener}
import java.util.concurrent._

/** What waits for a task comes after it, also if a library runs it inside a task of its own. */
object Main extends Case {
  def ack(k: String): Callable[Int] = () => { Thread.sleep(10); dock() ! Ack(k); 1 }

  def awaits(name: String, pool: ExecutorService): Unit = {
    val timed = if (control) pool else ExecutorServiceMetrics.monitor(new SimpleMeterRegistry, pool, name)
    flow(name, held = "paid", violated = "unpaid") { (k, _) => timed.submit(ack(k)).get(); release(k) }
  }

  def play(): Unit = {
    awaits("tomcat", new org.apache.tomcat.util.threads.ThreadPoolExecutor(4, 4, 1, TimeUnit.MINUTES, new LinkedBlockingQueue))
    for (virtual <- classOf[Executors].getMethods.find(_.getName == "newVirtualThreadPerTaskExecutor"))
      awaits("virtual", virtual.invoke(null).asInstanceOf[ExecutorService])
    val group = new DefaultEventExecutorGroup(4)
    flow("netty", held = "paid", violated = "unpaid") { (k, _) =>
      if (control) group.execute { () => ack(k).call(); release(k) }
      else group.submit(ack(k)).addListener(new FutureListener[Int] { def operationComplete(done: Future[Int]): Unit = release(k) })
    }
  }
}
