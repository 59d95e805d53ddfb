import java.util.concurrent.atomic.AtomicInteger
import java.util.concurrent.{CountDownLatch, Executors}
import org.apache.pekko.actor._

/**
 * A thread with no past gives a busy pool a task, and then an actor that has sent the Ack gives it the same object. The second
 * run releases. In the control the first task is another object.
 */
object Main extends Case {
  def play(): Unit =
    for (i <- 1 to 10) {
      val k = s"twice/$i"
      expect(k, held = "paid")
      val (pool, gate, runs, itsDock) = (Executors.newFixedThreadPool(1), new CountDownLatch(1), new AtomicInteger, dock())
      val task: Runnable = () => if (runs.incrementAndGet() == 2) itsDock ! Release(k)
      val root = new Thread(() => { pool.execute(() => gate.await()); pool.execute(if (control) () => task.run() else task) })
      root.start()
      root.join()
      system.actorOf(Props(new Actor {
        itsDock ! Ack(k)
        pool.execute(task)
        gate.countDown()
        def receive = { case _ => }
      }))
    }
}
