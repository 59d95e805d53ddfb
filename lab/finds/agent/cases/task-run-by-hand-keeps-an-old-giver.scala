import java.time.Instant
import java.util.concurrent.atomic.AtomicInteger
import org.springframework.scheduling.concurrent.{ThreadPoolTaskExecutor, ThreadPoolTaskScheduler}

/** A task that a thread runs itself is part of that thread, whoever has once given it to a pool. */
object Main extends Case {
  def thread(work: => Any): Unit = new Thread(() => work).start()
  def ack(k: String): Unit = dock() ! Ack(k)

  /** It does its work when it is run for the second time, as a flush that finds something to do. */
  def flush(work: => Any): Runnable = {
    val runs = new AtomicInteger
    () => if (runs.incrementAndGet() == 2) work
  }

  def play(): Unit = {
    val pool = new ThreadPoolTaskExecutor
    pool.setCorePoolSize(8)
    pool.initialize()
    val timer = new ThreadPoolTaskScheduler
    timer.initialize()
    val plain = java.util.concurrent.Executors.newFixedThreadPool(8)
    def give(task: Runnable): Unit = (if (control) plain else pool).execute(task)

    flow("early", held = "paid", violated = "unpaid") { (k, _) =>
      val task: Runnable = () => release(k)
      val due = timer.schedule(if (control) () => task.run() else task, Instant.now.plusSeconds(600))
      thread { ack(k); due.cancel(false); task.run() }
    }
    flow("after", held = "paid", violated = "unpaid") { (k, _) =>
      val task = flush(ack(k))
      give(task)
      thread { Thread.sleep(200); task.run(); release(k) }
    }
    flow("race", held = "unpaid", violated = "paid") { (k, _) =>
      val task = flush(release(k))
      thread { Thread.sleep(200); task.run() }
      ack(k)
      give(task)
    }
  }
}
