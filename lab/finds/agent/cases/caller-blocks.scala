import java.util.concurrent.{ArrayBlockingQueue, RejectedExecutionHandler, ThreadPoolExecutor, TimeUnit}

/** A full pool makes its caller wait for room, by putting the rejected task in its queue. In the control there is room. */
object Main extends Case {
  private val waitForRoom: RejectedExecutionHandler = (task, pool) => pool.getQueue.put(task)

  def play(): Unit =
    flow("put", held = "paid paid-cause") { (k, _) =>
      capture(k).foreach { _ =>
        val queue = new ArrayBlockingQueue[Runnable](if (control) 2 else 1)
        val pool = new ThreadPoolExecutor(1, 1, 1, TimeUnit.SECONDS, queue, waitForRoom)
        pool.execute(() => Thread.sleep(300))
        pool.execute(() => ())
        pool.execute(() => release(k))
        pool.shutdown()
      }
    }
}
