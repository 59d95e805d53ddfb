package testapp

import java.util.concurrent.{CompletableFuture, CountDownLatch, ForkJoinPool, ForkJoinTask, LinkedBlockingQueue, ThreadPoolExecutor}
import java.util.concurrent.TimeUnit.SECONDS
import scala.concurrent.{Await, Future, Promise}
import scala.concurrent.ExecutionContext.parasitic

/** Callbacks and tasks that run on a thread which is in the middle of something else. */
final class InlineScenes(shared: Shared) {
  import shared._
  private val marks = new LinkedBlockingQueue[Note]

  private val ways = Map[String, Runnable => Any](
    "CompleteStage" -> (CompletableFuture.completedFuture("").thenRun(_)),
    "CompletedStage" -> { work => val stage = new CompletableFuture[String]; stage.thenRun(work); stage.complete("") },
    "Nested" -> (work => CompletableFuture.completedFuture("").thenRun(() => CompletableFuture.completedFuture("").thenRun(work))),
    "Parasitic" -> (work => Future(work.run())(parasitic)),
    "BehindTransport" -> { work => val promise = Promise[Any](); promise.future.mapTo[String].foreach(_ => work.run())(parasitic); promise.success("") },
    "BehindCallback" -> { work => val promise = Promise[Int](); promise.future.map(_ + 1)(parasitic).foreach(_ => work.run())(parasitic); promise.success(1) })

  def playAll(): Unit = {
    for ((name, way) <- ways) {
      def script(): Unit = {
        way(() => marks.add(Await.result(ask(), patience)))
        Claims.precedes(take(marks), mark())
      }
      play(s"inStep$name")(step(script()))
      play(s"onThread$name")(withNoPast(script()))
    }
    play("anothersCallbackInStep") {
      val stage = new CompletableFuture[String]
      step(stage.thenRun(() => marks.add(mark())))
      val after = step { stage.complete(""); mark() }
      Claims.precedes(take(marks), after)
    }
    play("afterExecute") {
      val pool = new ThreadPoolExecutor(2, 2, 1, SECONDS, new LinkedBlockingQueue[Runnable], WaitScenes.oneThreadOnly()) {
        override def afterExecute(task: Runnable, thrown: Throwable): Unit = marks.add(mark())
      }
      val runs = List.fill(2) { step(CompletableFuture.runAsync(() => marks.add(mark()), pool)); (take(marks), take(marks)) }
      runs.foreach { case (inside, after) => Claims.precedes(inside, after) }
      Claims.notBefore(runs(0)._2, runs(1)._2)
    }
    play("helpsWithARootsTask")(helps())
    play("invokesItsOwnTask")(Claims.before(step { val sent = mark(); ForkJoinTask.adapt((() => marks.put(mark())): Runnable).invoke(); sent }, take(marks)))
  }

  private def helps(): Unit = {
    val (pool, busy, helped) = (new ForkJoinPool(1), new CountDownLatch(1), new CountDownLatch(1))
    withNoPast {
      pool.execute { () => busy.countDown(); helped.await() }
      busy.await()
      pool.execute { () => marks.add(mark()); helped.countDown() }
    }
    Claims.notBefore(step { val sent = mark(); pool.awaitQuiescence(60, SECONDS); sent }, take(marks))
  }
}
