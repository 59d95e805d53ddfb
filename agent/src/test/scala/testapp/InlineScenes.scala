package testapp

import java.util.concurrent.{CompletableFuture, CountDownLatch, ForkJoinPool, ForkJoinTask, LinkedBlockingQueue, ThreadPoolExecutor}
import java.util.concurrent.TimeUnit.SECONDS
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.stream.Materializer
import org.apache.pekko.stream.scaladsl.Source
import scala.jdk.FutureConverters._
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
    play("pipedToSelfInStep") {
      val (reply, typed) = (answered(), new LinkedBlockingQueue[Note])
      system.spawnAnonymous(Behaviors.receive[String] { (context, message) =>
        if (message == "go") context.pipeToSelf(reply)(_ => "piped")
        typed.add(mark())
        Behaviors.same
      }) ! "go"
      val (hasty, piped, answer) = (take(typed), take(typed), withNoPast(Await.result(reply, patience)))
      Claims.notBefore(answer, hasty)
      Claims.causes(answer, piped)
    }
    val sources = List[(String, CompletableFuture[Note] => Source[Note, Any])](
      "future" -> { stage => val future = withNoPast(stage.asScala); Source.future(future) }, "stage" -> (Source.completionStage(_)))
    for ((name, source) <- sources) play(s"sourceOfADone-$name") {
      val stage = new CompletableFuture[Note]
      val completion = step { val note = mark(); stage.complete(note); note }
      val hasty = step { source(stage).runForeach(_ => marks.add(mark()))(Materializer.matFromSystem(system)); mark() }
      Claims.notBefore(completion, hasty)
      Claims.before(completion, take(marks))
    }
    val around = List[(String, Source[Any, Any] => Source[Any, Any])](
      "last" -> (Source.single("header").concat(_)), "first" -> (_.concat(Source.single("trailer")).drop(1)),
      "prepended" -> (Source.single("trailer").prepend(_)), "dropped" -> (_.drop(1).orElse(Source.single("other"))),
      "flat" -> (source => Source.single(1).flatMapConcat(_ => source).concat(Source.single("trailer"))),
      "merged" -> (source => Source.single(1).flatMapMerge(2, _ => source)), "zipped" -> (Source.repeat(1).zip(_)),
      "recovered" -> (source => Source.failed[Any](new IllegalStateException).recoverWithRetries(1, { case _ => source.mapMaterializedValue(_ => org.apache.pekko.NotUsed) })))
    for ((name, build) <- around) play(s"sourceOfADone-$name") {
      val promise = Promise[String]()
      val completion = step { val note = mark(); promise.success(""); note }
      step(build(Source.future(promise.future)).fold(0)((count, _) => count + 1).runForeach(_ => marks.add(mark()))(Materializer.matFromSystem(system)))
      Claims.before(completion, take(marks))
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
