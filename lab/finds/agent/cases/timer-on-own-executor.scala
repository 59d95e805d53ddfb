import java.util.concurrent.{Executor, Executors, LinkedBlockingQueue}
import scala.concurrent.ExecutionContext
import scala.concurrent.duration._

/** A correct flow: a timer that is set after the Ack releases. It fires on an event loop, or in the control on a JDK pool. */
object Main extends Case {
  def play(): Unit = {
    val tasks = new LinkedBlockingQueue[Runnable]
    val loop = new Thread(() => while (true) tasks.take().run(), "event-loop")
    loop.setDaemon(true)
    loop.start()
    val executor: Executor = if (control) Executors.newSingleThreadExecutor() else tasks.add(_)
    val onLoop = ExecutionContext.fromExecutor(executor)
    flow("timer", held = "paid paid-cause") { (k, _) =>
      val itsDock = dock()
      val task: Runnable = () => itsDock ! Release(k)
      capture(k).foreach(_ => system.scheduler.scheduleOnce(10.millis, task)(onLoop))
    }
  }
}
