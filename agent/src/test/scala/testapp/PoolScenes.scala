package testapp

import java.lang.reflect.Proxy
import java.util.concurrent._
import java.util.concurrent.TimeUnit.SECONDS
import java.util.{Timer, TimerTask}
import scala.concurrent.{ExecutionContext, Future}
import scala.util.Try

/** The JDK's other ways to hand work over, and to wait for it with no future. */
final class PoolScenes(shared: Shared) {
  import shared._
  private val marks = new LinkedBlockingQueue[Note]
  private val modern = Runtime.version.feature >= 21

  def playAll(): Unit = {
    val pools = Map[String, () => ExecutorService](
      "Fixed" -> (() => Executors.newFixedThreadPool(2)),
      "Single" -> (() => Executors.newSingleThreadExecutor()),
      "Scheduled" -> (() => Executors.newScheduledThreadPool(2)),
      "Forking" -> (() => new ForkJoinPool(2))) ++ Option.when(modern)("Virtual" -> (() =>
      classOf[Executors].getMethod("newVirtualThreadPerTaskExecutor").invoke(null).asInstanceOf[ExecutorService]))
    for ((name, pool) <- pools) {
      play(s"awaits$name")(awaitsEnd(pool()) { it => it.shutdown(); it.awaitTermination(60, SECONDS) })
      play(s"polls$name")(awaitsEnd(pool()) { it => it.shutdown(); while (!it.isTerminated) Thread.sleep(1) })
      if (modern) play(s"closes$name")(awaitsEnd(pool())(_.asInstanceOf[AutoCloseable].close()))
    }
    play("manyTasks")(manyTasks())
    play("givesUpWaiting")(givesUpWaiting())
    play("taskThatThrows")(taskThatThrows())
    play("completionService")(completionService())
    play("publisher")(publisher())
    play("demand")(demand())
    play("utilTimer")(utilTimer())
    play("refusedByTimer")(refusedByTimer())
    play("defaultExecutor")(gives(new CompletableFuture[Int]().defaultExecutor))
    play("delayedExecutor")(gives(CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS)))
    for ((name, executor) <- Map("Pool" -> Executors.newFixedThreadPool(1), "Forking" -> new ForkJoinPool(1), "Dispatcher" -> system.dispatcher)) {
      val proxy = Proxy.newProxyInstance(getClass.getClassLoader, Array(classOf[Runnable]), (_, _, _) => { marks.add(mark()); null })
      play(s"proxyOn$name")(gives(executor, proxy.asInstanceOf[Runnable]))
    }
    play("queuedByHandler")(queuedByHandler())
    play("droppedByHandler")(droppedByHandler())
    play("terminated")(terminated())
    play("terminatedAtOnce")(terminatedAtOnce())
    play("shutDownByAnother")(shutDownByAnother())
    play("helpQuiesce")(helpQuiesce())
    play("directPublisher")(directPublisher())
    if (Runtime.version.feature >= 25) play("taskScope")(taskScope())
    else if (modern) for (policy <- List("Failure", "Success")) play(s"scopeUntil$policy")(oldTaskScope(policy))
  }

  private def gives(executor: Executor, task: Runnable = () => marks.add(mark())): Unit =
    Claims.before(step { val sent = mark(); executor.execute(task); sent }, take(marks))

  /** Its only thread is busy until the first refusal, and its queue has no room. */
  private def fullPool(refused: (Runnable, ThreadPoolExecutor) => Unit) = {
    val busy = new CountDownLatch(1)
    val handler: RejectedExecutionHandler = (task, pool) => { busy.countDown(); refused(task, pool) }
    val pool = new ThreadPoolExecutor(1, 1, 1, SECONDS, new ArrayBlockingQueue[Runnable](1), handler)
    step { pool.execute(() => busy.await()); pool.execute(() => ()) }
    pool
  }

  private def queuedByHandler(): Unit = gives(fullPool((task, pool) => pool.getQueue.put(task)))

  private def droppedByHandler(): Unit = {
    val pool = fullPool((_, _) => ())
    val task: Runnable = () => marks.add(mark())
    val dropped = step { val sent = mark(); pool.execute(task); sent }
    while (!pool.getQueue.isEmpty) Thread.sleep(1)
    val accepted = step { val sent = mark(); pool.execute(task); sent }
    val inside = take(marks)
    Claims.before(accepted, inside)
    Claims.notBefore(dropped, inside)
  }

  private def terminated(): Unit = {
    val pool = new ThreadPoolExecutor(2, 2, 1, SECONDS, new LinkedBlockingQueue[Runnable]) {
      override def terminated(): Unit = marks.add(mark())
    }
    step(for (_ <- 1 to 2) pool.execute(() => marks.add(mark())))
    val inside = List.fill(2)(take(marks))
    step(pool.shutdown())
    val atEnd = take(marks)
    inside.foreach(Claims.precedes(_, atEnd))
    Claims.precedes(atEnd, step { pool.awaitTermination(60, SECONDS); mark() })
  }

  /** With no worker left, whoever shuts the pool down runs its callback. */
  private def terminatedAtOnce(): Unit = for (sends <- List(true, false)) {
    val ends = new LinkedBlockingQueue[(Note, Thread)]
    val pool = new ThreadPoolExecutor(0, 1, 1, TimeUnit.MILLISECONDS, new LinkedBlockingQueue[Runnable]) {
      override def terminated(): Unit = if (sends) ends.add((mark(), Thread.currentThread))
    }
    step(pool.execute(() => marks.add(mark())))
    val inside = take(marks)
    while (pool.getPoolSize > 0) Thread.sleep(1)
    val (after, caller) = step { pool.shutdown(); (mark(), Thread.currentThread) }
    if (sends) Some(take(ends)).filter(_._2 == caller).foreach(end => Claims.before(end._1, after))
    else Claims.notBefore(inside, after)
  }

  private def shutDownByAnother(): Unit = {
    val pool = Executors.newFixedThreadPool(1)
    val calls = List.fill(2)(step { val sent = mark(); pool.shutdown(); sent })
    val after = step { pool.awaitTermination(60, SECONDS); mark() }
    Claims.precedes(calls(0), after)
    Claims.notBefore(calls(1), after)
  }

  private def helpQuiesce(): Unit = {
    val pool = new ForkJoinPool(1)
    step(pool.execute(() => marks.put(mark())))
    val first = take(marks)
    step(pool.execute { () => ForkJoinTask.helpQuiesce(); marks.put(mark()) })
    Claims.precedes(first, take(marks))
  }

  private def directPublisher(): Unit = {
    val publisher = new SubmissionPublisher[String](_.run(), 4)
    step(publisher.consume(_ => marks.add(mark())))
    val after = step { publisher.submit("item"); mark() }
    Claims.before(take(marks), after)
  }

  private def refusedByTimer(): Unit = {
    val timer = new Timer(true)
    val busy = new CountDownLatch(1)
    step(timer.schedule(new TimerTask { def run(): Unit = busy.await() }, 0))
    val task = new TimerTask { def run(): Unit = marks.add(mark()) }
    val calls = List.fill(2)(step { val sent = mark(); Try(timer.schedule(task, 10)); sent })
    busy.countDown()
    val inside = take(marks)
    Claims.before(calls(0), inside)
    Claims.notBefore(calls(1), inside)
  }

  private def awaitsEnd(pool: ExecutorService)(await: ExecutorService => Unit): Unit = {
    step {
      pool.execute(() => marks.add(mark()))
      Future(marks.add(mark()))(ExecutionContext.fromExecutor(pool))
      CompletableFuture.runAsync(() => marks.add(mark()), pool)
    }
    Scene.startOutside(new Thread(() => { pool.submit((() => marks.add(mark())): Callable[Boolean]); marks.put(Note.root("given")) }))
    val giver = step { val sent = mark(); pool.execute(() => ()); sent }
    val inside = List.fill(5)(take(marks)).filterNot(_.is("given"))
    val after = step { await(pool); mark() }
    (giver :: inside).foreach(Claims.precedes(_, after))
  }

  /** What a second waiter records does not grow with the tasks. */
  private def manyTasks(): Unit = {
    val pool = Executors.newFixedThreadPool(2)
    step(for (_ <- 1 to 4200) pool.execute(() => marks.add(mark())))
    val inside = List.fill(4200)(take(marks))
    val after = step { pool.shutdown(); pool.awaitTermination(60, SECONDS); mark() }
    List(inside.head, inside.last).foreach(Claims.precedes(_, after))
    Doer.spawn(system, "second", (_, _) => { pool.isTerminated; marks.add(mark()) }) ! Note.root("go")
    Claims.precedes(inside.head, take(marks))
    Claims.recordsAtMost("second", 6)
  }

  private def givesUpWaiting(): Unit = {
    val pool = Executors.newSingleThreadExecutor()
    step(pool.execute(() => marks.add(mark())))
    val inside = take(marks)
    Claims.notBefore(inside, step { pool.awaitTermination(20, TimeUnit.MILLISECONDS); mark() })
  }

  private def taskThatThrows(): Unit = {
    val pool = Executors.newSingleThreadExecutor { work =>
      val thread = new Thread(work)
      thread.setUncaughtExceptionHandler((_, _) => ())
      thread
    }
    step(pool.execute { () => marks.add(mark()); throw new IllegalStateException("as planned") })
    Claims.precedes(take(marks), step { pool.shutdown(); pool.awaitTermination(60, SECONDS); mark() })
  }

  private def completionService(): Unit = {
    val service = new ExecutorCompletionService[Boolean](Executors.newSingleThreadExecutor())
    step(service.submit(() => marks.add(mark())))
    Claims.precedes(take(marks), step { service.take(); mark() })
  }

  /** The subscriber is busy until all has been handed in. */
  private def publisher(): Unit = {
    val publisher = new SubmissionPublisher[String]
    val busy = new CountDownLatch(1)
    val consumed = step(publisher.consume { item => require(item == "item"); busy.await(); marks.add(mark()) })
    def handIn(work: => Unit) = step { val sent = mark(); work; sent }
    val first = handIn(publisher.submit("item"))
    val second = handIn(publisher.offer("item", null))
    val closing = handIn(publisher.close())
    busy.countDown()
    val (forFirst, forSecond) = (take(marks), take(marks))
    Claims.before(first, forFirst)
    Claims.notBefore(second, forFirst)
    Claims.before(second, forSecond)
    Claims.precedes(forFirst, forSecond)
    Claims.notBefore(closing, forSecond)
    val after = step { consumed.join(); mark() }
    Claims.precedes(closing, after)
    Claims.precedes(forSecond, after)
  }

  private def demand(): Unit = {
    val publisher = new SubmissionPublisher[String]
    val subscriptions = new LinkedBlockingQueue[Flow.Subscription]
    publisher.subscribe(new Flow.Subscriber[String] {
      def onSubscribe(subscription: Flow.Subscription): Unit = subscriptions.add(subscription)
      def onNext(item: String): Unit = marks.add(mark())
      def onError(failure: Throwable): Unit = marks.add(mark())
      def onComplete(): Unit = ()
    })
    val subscription = take(subscriptions)
    val requests = List.fill(2)(step { val sent = mark(); subscription.request(1); sent })
    step { publisher.submit("item"); publisher.submit("item") }
    val (forFirst, forSecond) = (take(marks), take(marks))
    Claims.precedes(requests(0), forFirst)
    Claims.notBefore(requests(1), forFirst)
    Claims.precedes(requests(1), forSecond)
    Claims.before(step { val sent = mark(); publisher.closeExceptionally(new IllegalStateException); sent }, take(marks))
  }

  private def utilTimer(): Unit = {
    val timer = new Timer(true)
    def schedule() = step {
      val sent = mark()
      timer.schedule(new TimerTask { def run(): Unit = marks.add(mark()) }, 1)
      sent
    }
    val (first, forFirst) = (schedule(), take(marks))
    val (second, forSecond) = (schedule(), take(marks))
    Claims.before(first, forFirst)
    Claims.before(second, forSecond)
    Claims.precedes(first, forSecond)
  }

  private def oldTaskScope(policy: String): Unit = step {
    val scopes = Class.forName("java.util.concurrent.StructuredTaskScope")
    val scope = Class.forName(scopes.getName + "$ShutdownOn" + policy).getConstructor().newInstance()
    val before = mark()
    scopes.getMethod("fork", classOf[Callable[_]]).invoke(scope, (() => marks.add(mark())): Callable[Boolean])
    scopes.getMethod("join").invoke(scope)
    val inside = take(marks)
    Claims.before(before, inside)
    Claims.precedes(inside, mark())
    scopes.getMethod("close").invoke(scope)
  }

  private def taskScope(): Unit = step {
    val scopes = Class.forName("java.util.concurrent.StructuredTaskScope")
    val scope = scopes.getMethod("open").invoke(null)
    val before = mark()
    val subtask = scopes.getMethod("fork", classOf[Runnable]).invoke(scope, (() => marks.add(mark())): Runnable)
    scopes.getMethod("join").invoke(scope)
    scopes.getMethod("close").invoke(scope)
    val inside = take(marks)
    Claims.before(before, inside)
    Claims.precedes(inside, mark())
    Class.forName(scopes.getName + "$Subtask").getMethod("get").invoke(subtask)
    Claims.before(inside, mark())
  }
}
