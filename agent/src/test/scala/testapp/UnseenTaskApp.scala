package testapp

import java.util.concurrent.{CountDownLatch, FutureTask, LinkedBlockingDeque, LinkedBlockingQueue, ThreadPoolExecutor}
import java.util.concurrent.TimeUnit.SECONDS
import org.apache.pekko.actor.ActorSystem

/** Puts a task straight in a pool's queue, where no hook sees who gave it. The argument says what became of a root's task of its class. */
object UnseenTaskApp {
  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val queue = new LinkedBlockingDeque[Runnable]
    val (pool, gate) = (new ThreadPoolExecutor(1, 1, 1, SECONDS, queue), new CountDownLatch(1))
    val roots = new FutureTask[Unit](() => ())
    pool.execute(() => gate.await())
    if (arguments(0) != "none") pool.execute(roots)
    if (arguments(0) == "cancelled") roots.cancel(false)
    if (arguments(0) == "discarded") queue.clear()

    val shared = new Shared(ActorSystem("unseen", Scene.config("")))
    import shared._
    val marks = new LinkedBlockingQueue[Note]
    play("unseen") {
      val task = new FutureTask[Boolean](() => marks.add(mark()))
      step(queue.addFirst(task))
      gate.countDown()
      take(marks)
    }
  }
}
