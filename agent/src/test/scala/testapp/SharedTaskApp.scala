package testapp

import java.util.concurrent.{CompletableFuture, CountDownLatch, Executors, LinkedBlockingQueue}
import org.apache.pekko.actor.{ActorSystem, Props}
import org.apache.pekko.event.Logging

/** A thread with no past gives a busy pool a task, and a step then gives it the same object. After both runs, a step gives it again. */
object SharedTaskApp {
  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val (pool, gate) = (Executors.newFixedThreadPool(1), new CountDownLatch(1))
    val (work, marks) = (new LinkedBlockingQueue[() => Note], new LinkedBlockingQueue[Note])
    val task: Runnable = () => marks.add(work.take()())
    pool.execute(() => gate.await())
    pool.execute(task)

    val shared = new Shared(ActorSystem("shared", Scene.config("")))
    import shared._
    val heard = new java.util.concurrent.CountDownLatch(1)
    system.eventStream.subscribe(system.actorOf(Props(new Runner(_ => { mark(); heard.countDown() })), "alerter"), classOf[Logging.Debug])
    step(system.eventStream.publish(Logging.Debug("source", getClass, "line")))
    heard.await()

    play("shared") {
      (1 to 3).foreach(_ => work.add(() => mark()))
      step(pool.execute(task))
      gate.countDown()
      println(s"first ${take(marks).id}")
      println(s"second ${take(marks).id}")
      step(pool.execute(task))
      println(s"third ${take(marks).id}")
      val late = new CompletableFuture[String]
      // The JDK calls this just before it looks at the two futures.
      val early = new CompletableFuture[String] {
        override def toCompletableFuture: CompletableFuture[String] = { step(complete("")); this }
      }
      step(late.runAfterEitherAsync(early, () => marks.add(mark()), (task: Runnable) => { step(late.complete("")); task.run() }))
      println(s"tie ${take(marks).id}")
      val serial = new testlibrary.Workers.Serial
      step(serial.execute(() => marks.add(mark())))
      step(serial.runOn(pool))
      println(s"wokenByStep ${take(marks).id}")
      withNoPast(serial.runOn(pool))
      println(s"wokenByRoot ${take(marks).id}")
    }
  }
}
