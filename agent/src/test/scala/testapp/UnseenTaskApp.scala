package testapp

import java.util.concurrent.{LinkedBlockingQueue, ThreadPoolExecutor}
import java.util.concurrent.TimeUnit.SECONDS
import org.apache.pekko.actor.ActorSystem

/** Puts a task straight in a pool's queue, where no hook sees who gave it. */
object UnseenTaskApp {
  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val shared = new Shared(ActorSystem("unseen", Scene.config("")))
    import shared._
    val marks = new LinkedBlockingQueue[Note]
    val pool = new ThreadPoolExecutor(1, 1, 1, SECONDS, new LinkedBlockingQueue[Runnable])
    pool.prestartAllCoreThreads()
    play("unseen") {
      step(pool.getQueue.add(() => marks.add(mark())))
      take(marks)
    }
  }
}
