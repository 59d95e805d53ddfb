package testapp

import com.google.common.cache.{CacheBuilder, CacheLoader}
import com.google.common.util.concurrent.{ExecutionSequencer, Futures, JdkFutureAdapters, ListenableFuture, ListenableFutureTask, MoreExecutors, SettableFuture}
import java.util.concurrent.{CompletableFuture, CountDownLatch, Executor, Executors}
import scala.util.Try

/** Guava's futures, which gRPC's future stubs return. */
final class GuavaScenes(shared: Shared) {
  import shared._

  private val direct: Executor = try MoreExecutors.directExecutor() catch { case _: NoSuchMethodError => _.run() }
  private val heard = new Marks(shared)

  /** A scene that needs a later release than this one is left out. */
  private def playSince(mark: String, name: String)(script: => Unit): Unit =
    if (Try(Class.forName(s"com.google.common.util.concurrent.$mark")).isSuccess) play(name)(script)

  private def pending() = SettableFuture.create[String]()
  private def markAnd(act: => Any): Note = step { val note = mark(); act; note }

  private def stashAfter(look: => Any): Unit = new StashScenes(shared).stashAfter(look)

  private def listensTo(future: ListenableFuture[String], executor: Executor)(complete: => Any): Unit = {
    def listen() = markAnd(future.addListener(() => heard.add(), executor))
    val (setUp, completed, early) = (listen(), markAnd(complete), heard.next())
    Claims.before(setUp, early)
    Claims.before(completed, early)
    listen()
    Claims.before(completed, heard.next())
  }

  def playAll(): Unit = {
    val cache = CacheBuilder.newBuilder().build[String, String](new CacheLoader[String, String] {
      def load(key: String): String = if (key == "bad") throw new Planned else key
    })
    play("guava-completeAndStash")(stashAfter(pending().set("")))
    play("guava-cacheMiss")(stashAfter(cache.get("key")))
    play("guava-cacheRefresh")(stashAfter(cache.refresh("key")))
    play("guava-cacheFailure")(stashAfter(Try(cache.get("bad"))))
    for ((name, executor) <- List[(String, Executor)]("direct" -> direct, "pooled" -> system.dispatcher)) {
      play(s"guava-listener-$name") {
        val future = pending()
        listensTo(future, executor)(future.set(""))
      }
    }
    playSince("AsyncCallable", "guava-transform") {
      val future = pending()
      val trimmed = step(Futures.transform[String, String](future, _.trim, direct))
      Claims.before(markAnd(future.set("")), step { trimmed.get(); mark() })
    }
    playSince("AsyncCallable", "guava-transformAsync") {
      val (outer, inner) = (pending(), pending())
      val both = step(Futures.transformAsync[String, String](outer, _ => inner, direct))
      val completions = List(outer, inner).map(future => markAnd(future.set("")))
      val after = step { both.get(); mark() }
      completions.foreach(Claims.before(_, after))
    }
    play("guava-allAsList") {
      val parts = List.fill(3)(pending())
      val all = step(Futures.allAsList(parts: _*))
      val completions = parts.map(future => markAnd(future.set("")))
      val after = step { all.get(); mark() }
      completions.foreach(Claims.before(_, after))
    }
    playSince("ExecutionSequencer", "guava-whenAllComplete") {
      val (early, cancelled, late) = (pending(), pending(), pending())
      val task = ListenableFutureTask.create[String](() => "")
      val ends = List(markAnd(early.set("")), markAnd(cancelled.cancel(false)), markAnd(task.run()))
      step(Futures.whenAllComplete[String](early, cancelled, task, late, Futures.immediateFuture("")).run(() => heard.add(), direct))
      val (last, combined) = (markAnd(late.set("")), heard.next())
      (last :: ends).foreach(Claims.before(_, combined))
    }
    play("guava-task") {
      val task = ListenableFutureTask.create[String](() => "")
      listensTo(task, direct)(task.run())
    }
    play("guava-adapter") {
      val future = new CompletableFuture[String]
      val completed = markAnd(future.complete(""))
      step(JdkFutureAdapters.listenInPoolThread(future).addListener(() => heard.add(), direct))
      Claims.before(completed, heard.next())
    }
    playSince("SequentialExecutor", "guava-sequentialExecutor") {
      val serial = MoreExecutors.newSequentialExecutor(Executors.newSingleThreadExecutor())
      val (busy, future) = (new CountDownLatch(1), pending())
      val wake = request(serial.execute(() => busy.await()))
      val (setUp, completed) = (markAnd(future.addListener(() => heard.add(), serial)), markAnd(future.set("")))
      withNoPast(serial.execute(() => heard.add()))
      busy.countDown()
      val (listened, roots) = (heard.next(), heard.next())
      List(setUp, completed).foreach(Claims.before(_, listened))
      List(listened, roots).foreach(Claims.doesNotCause(wake, _))
      Claims.precedes(listened, roots)
    }
    playSince("SequentialExecutor", "guava-sequentialInline") {
      val after = step { MoreExecutors.newSequentialExecutor(direct).execute(() => heard.add()); mark() }
      Claims.before(heard.next(), after)
    }
    playSince("ExecutionSequencer", "guava-sequencer") {
      val (sequencer, gate) = (ExecutionSequencer.create(), pending())
      step(sequencer.submitAsync[String](() => gate, direct))
      val requests = List.fill(3)(request(sequencer.submit[Unit](() => heard.add(), direct)))
      step(gate.set(""))
      requests.foreach(Claims.causes(_, heard.next()))
    }
    play("guava-cancel") {
      val future = pending()
      val cancelled = markAnd(future.cancel(false))
      step(future.addListener(() => heard.add(), direct))
      Claims.before(cancelled, heard.next())
    }
    play("guava-inline") {
      val future = pending()
      step(future.addListener(() => heard.add(), direct))
      val after = step { future.set(""); mark() }
      Claims.before(heard.next(), after)
    }
  }
}
