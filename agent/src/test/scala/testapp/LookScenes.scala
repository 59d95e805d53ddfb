package testapp

import com.google.common.util.concurrent.{MoreExecutors, SettableFuture}
import java.util.concurrent._
import scala.concurrent.{Await, ExecutionContext}
import scala.util.Try

/** A look that finds work done is a wait, and one that finds it open is not. */
final class LookScenes(shared: Shared) {
  import shared._

  private val heard = new Marks(shared)
  private val (pool, forks) = (Executors.newCachedThreadPool(), new ForkJoinPool(2))

  private val clock = Executors.newScheduledThreadPool(2)

  private def failing(work: Runnable): Runnable = () => { work.run(); throw new IllegalStateException("as planned") }
  private def submit(to: ExecutorService)(work: Runnable): Future[_] = to.submit(work)
  private def cancelled(make: => Future[_])(work: Runnable): Future[_] = {
    val task = make
    pool.execute { () => work.run(); task.cancel(false) }
    task
  }
  private def thread(work: Runnable): Thread = { val made = new Thread(work); made.start(); made }
  private def way[T](name: String, start: Runnable => T)(isDone: T => Boolean) =
    name -> { (work: Runnable) => val begun = start(work); () => isDone(begun) }

  private val ways = List(
    way("task", submit(pool))(_.isDone),
    way("failedTask", work => submit(pool)(failing(work)))(_.isDone),
    way("reflected", submit(pool))(classOf[Future[_]].getMethod("isDone").invoke(_) == true),
    way("stage", CompletableFuture.runAsync(_, pool))(_.isDone),
    way("derivedStage", CompletableFuture.runAsync(_, pool).thenApply[String](_ => ""))(_.isDone),
    way("failedStage", work => CompletableFuture.runAsync(failing(work), pool))(_.isCompletedExceptionally),
    way("cancelledStage", { work =>
      val stage = new CompletableFuture[String]
      pool.execute { () => work.run(); stage.cancel(false) }
      stage
    })(_.isCancelled),
    way("cancelledTimer", cancelled(clock.schedule((() => ()): Runnable, 1, TimeUnit.HOURS)))(_.isDone),
    way("cancelledTask", cancelled(new FutureTask[String](() => "")))(_.isCancelled),
    way("cancelledForked", cancelled(ForkJoinTask.adapt((() => ()): Runnable)))(_.isCancelled),
    way("cancelledGet", cancelled(new FutureTask[String](() => "")))(task => Try(task.get(0, TimeUnit.SECONDS)).failed.get.isInstanceOf[CancellationException]),
    way("forked", forks.submit(_: Runnable))(_.isDone),
    way("forkedNormally", forks.submit(_: Runnable))(_.isCompletedNormally),
    way("forkedAbnormally", work => forks.submit(failing(work)))(_.isCompletedAbnormally),
    way("scala", work => scala.concurrent.Future(work.run())(ExecutionContext.global))(_.isCompleted),
    way("scalaFlatMap", work => scala.concurrent.Future.delegate(scala.concurrent.Future(work.run())(system.dispatcher))(system.dispatcher))(_.isCompleted),
    way("guava", submit(MoreExecutors.listeningDecorator(pool)))(_.isDone),
    way("guavaSettable", { work =>
      val result = SettableFuture.create[String]()
      pool.execute { () => work.run(); result.set("") }
      result
    })(_.isDone),
    way("threadsState", thread)(_.getState == Thread.State.TERMINATED)) ++
    Option.unless(java.lang.reflect.Modifier.isNative(classOf[Thread].getMethod("isAlive").getModifiers))(way("thread", thread)(!_.isAlive))

  /** A try to end a future that comes too late is a look, if its caller goes by the answer. */
  private def tooLate(): Unit = {
    def attempt[T](name: String, make: => T)(complete: T => Any)(ignored: T => Unit, heeded: T => Unit): Unit = play(s"look-tooLate-$name") {
      val future = make
      val completion = step { val note = mark(); complete(future); note }
      Claims.notBefore(completion, step { ignored(future); mark() })
      Claims.before(completion, step { heeded(future); mark() })
    }
    val failure = new IllegalStateException
    def promise = scala.concurrent.Promise[String]()
    attempt("trySuccess", promise)(_.success(""))(_.trySuccess(""), it => require(!it.trySuccess("")))
    attempt("tryFailure", promise)(_.success(""))(_.tryFailure(failure), { it => val won = it.tryFailure(failure); require(!won) })
    attempt("tryComplete", promise)(_.failure(failure))(_.tryComplete(Try("")), it => if (it.tryComplete(Try(""))) throw failure)
    def stage = new CompletableFuture[String]
    attempt("complete", stage)(_.complete(""))(_.complete(""), it => require(!it.complete("")))
    attempt("completeExceptionally", stage)(_.complete(""))(_.completeExceptionally(failure), it => require(!it.completeExceptionally(failure)))
    attempt("cancelStage", stage)(_.complete(""))(_.cancel(false), it => require(!it.cancel(false)))
    attempt("cancelTask", new FutureTask[String](() => ""))(_.run())(_.cancel(true), it => require(!(it: Future[_]).cancel(true)))
    attempt("subclass", new LookScenes.Reply)(_.complete(""))(_.complete(""), it => require(!it.complete("")))
    attempt("all", stage)(_.complete(""))(_.cancel(false), { it => var all = true; all &= it.cancel(false); require(!all) })
    def settable = SettableFuture.create[String]()
    attempt("guavaSet", settable)(_.set(""))(_.set(""), it => require(!it.set("")))
    attempt("guavaFail", settable)(_.set(""))(_.setException(failure), it => require(!it.setException(failure)))
    attempt("guavaCancel", settable)(_.set(""))(_.cancel(false), it => require(!it.cancel(false)))
    attempt("helper", promise)(_.success(""))(LookScenes.claim(_),
      it => require(!LookScenes.claim(it)))
    attempt("helpersHelper", promise)(_.success(""))(claimFor(_),
      it => require(!claimFor(it)))
    attempt("callback", promise)(_.success(""))(it => List("").foreach(it.trySuccess), it => require(!it.trySuccess("")))
  }

  private def claimFor(promise: scala.concurrent.Promise[String]): Boolean = LookScenes.claim(promise)

  def playAll(): Unit = {
    for ((name, start) <- ways) play(s"look-$name") {
      val gate = new java.util.concurrent.CountDownLatch(1)
      val (sent, early, late) = step {
        val isDone = start { () => heard.add(); gate.await() }
        val sent = heard.next()
        require(!isDone())
        val early = mark()
        gate.countDown()
        while (!isDone()) Thread.sleep(1)
        (sent, early, mark())
      }
      Claims.notBefore(sent, early)
      Claims.before(sent, late)
    }
    tooLate()
    play("look-receivesNoReply") {
      val (reply, after) = step { val asked = ask(); while (!asked.isCompleted) Thread.sleep(1); (asked, mark()) }
      val answer = Await.result(reply, patience)
      Claims.before(answer, after)
      Claims.received(answer, 1)
      Claims.receivedBefore(answer, mark())
    }
    play("look-ofALibrary") {
      val result = SettableFuture.create[String]()
      val completion = step { val note = mark(); result.set(""); note }
      Claims.notBefore(completion, step { require(Scene.isDone(result)); mark() })
    }
  }
}

object LookScenes {
  final class Reply extends CompletableFuture[String]

  def claim(promise: scala.concurrent.Promise[String]): Boolean = promise.trySuccess("")
}
