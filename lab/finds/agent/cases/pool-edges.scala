import java.util.concurrent._
import java.util.{Timer, TimerTask}

/** Each control waits for a future as well, or leaves the refused call out. */
object Main extends Case {
  def task(work: => Any): Runnable = () => work
  def pool(atEnd: => Any) = new ThreadPoolExecutor(2, 2, 1, TimeUnit.SECONDS, new LinkedBlockingQueue[Runnable]) {
    override def terminated(): Unit = atEnd
  }

  def play(): Unit = {
    flow("terminated", held = "paid") { (k, _) =>
      val paying = new FutureTask[Any](() => javaCapture(k).join())
      val workers = pool { if (control) paying.get(); release(k) }
      workers.execute(paying)
      workers.execute(task(Thread.sleep(200)))
      workers.shutdown()
    }
    flow("shut-down-by-another", held = "paid") { (k, _) =>
      val workers = pool(())
      val stopping = javaCapture(k, 30).thenRun(task(workers.shutdown()))
      workers.awaitTermination(5, TimeUnit.SECONDS)
      if (control) stopping.join()
      release(k)
    }
    flow("help-quiesce", held = "paid") { (k, _) =>
      val itsDock = dock()
      new ForkJoinPool(2).execute(task {
        val paying = ForkJoinTask.adapt(task { Thread.sleep(100); itsDock ! Ack(k) }).fork()
        Thread.sleep(50)
        if (control) paying.join() else ForkJoinTask.helpQuiesce()
        release(k)
      })
    }
    flow("publisher-on-own-thread", held = "paid") { (k, _) =>
      val itsDock = dock()
      val publisher = new SubmissionPublisher[String](_.run(), 4)
      val consumed = publisher.consume(_ => itsDock ! Ack(k))
      publisher.submit(k)
      publisher.close()
      if (control) consumed.join()
      release(k)
    }
    val timer = new Timer(true)
    flow("refused-by-timer", violated = "paid paid-cause") { (k, _) =>
      val releasing = new TimerTask { def run(): Unit = release(k) }
      timer.schedule(releasing, 500)
      javaCapture(k).join()
      try if (!control) timer.schedule(releasing, 500)
      catch { case _: IllegalStateException => }
    }
  }
}
