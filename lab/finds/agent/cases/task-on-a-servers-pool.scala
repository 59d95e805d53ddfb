import java.util.concurrent._
import org.apache.pekko.actor.ActorContext
import scala.concurrent.{ExecutionContext, Future}

/** An actor gives a task to a pool that has a loop of its own. The control gives it to one of the JDK's. */
object Main extends Case {
  private def pools: List[(String, Executor)] =
    if (control) List("jdk" -> Executors.newFixedThreadPool(4))
    else List(
      "tomcat" -> new org.apache.tomcat.util.threads.ThreadPoolExecutor(4, 4, 1, TimeUnit.MINUTES, new LinkedBlockingQueue[Runnable]),
      "jetty" -> { val pool = new org.eclipse.jetty.util.thread.QueuedThreadPool(8, 4); pool.start(); pool },
      "undertow" -> org.xnio.Xnio.getInstance.createWorker(org.xnio.OptionMap.EMPTY),
      "netty" -> new io.netty.util.concurrent.DefaultEventExecutorGroup(4))

  private val ways = List[(String, (Executor, Runnable) => Any)](
    "execute" -> (_.execute(_)),
    "submit" -> { case (pool: ExecutorService, task) => pool.submit(task); case (pool, task) => pool.execute(new FutureTask(task, ())) },
    "stage" -> ((pool, task) => CompletableFuture.runAsync(task, pool)),
    "future" -> ((pool, task) => Future(task.run())(ExecutionContext.fromExecutor(pool))))

  def play(): Unit = for ((name, pool) <- pools; (way, give) <- ways) {
    flow(s"$name-$way", held = "paid") { (k, _) => dock() ! Ack(k); give(pool, () => release(k)) }
    flow(s"$name-$way-late", violated = "paid") { (k, _) => give(pool, () => release(k)); dock() ! Ack(k) }
  }
}
