package testapp

import java.util.{Timer, TimerTask}
import java.util.concurrent.{CompletableFuture, Executor, Executors, ForkJoinPool, LinkedBlockingQueue, ThreadPoolExecutor, TimeUnit}
import org.apache.pekko.dispatch.Futures
import scala.annotation.nowarn
import scala.concurrent.{ExecutionContext, Future}

/** Executors that can have only one thread, and threads that change their names. */
@nowarn("cat=deprecation")
final class OneThreadScenes(shared: Shared) {
  import shared._

  private val heard = new Marks(shared)

  private def onTimer: Executor = {
    val timer = new Timer(true)
    task => timer.schedule(new TimerTask { def run(): Unit = task.run() }, 0)
  }

  private val executors = List[(String, () => Executor)](
    "single" -> (() => Executors.newSingleThreadExecutor()),
    "scheduled" -> (() => Executors.newSingleThreadScheduledExecutor()),
    "endlessQueue" -> (() => new ThreadPoolExecutor(1, 4, 1, TimeUnit.SECONDS, new LinkedBlockingQueue)),
    "noCore" -> (() => new ThreadPoolExecutor(0, 4, 1, TimeUnit.SECONDS, new LinkedBlockingQueue)),
    "scheduledWithNoCore" -> (() => Executors.newScheduledThreadPool(0)),
    "forkJoin" -> (() => new ForkJoinPool(1, ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true, 1, 1, 1, _ => true, 1, TimeUnit.MINUTES)),
    "dispatcher" -> (() => system.dispatchers.lookup("one-thread")),
    "affinity" -> (() => system.dispatchers.lookup("affinity-of-one")),
    "reflected" -> (() => classOf[Executors].getMethod("newSingleThreadExecutor").invoke(null).asInstanceOf[Executor]),
    "timer" -> (() => onTimer))

  private val ways = List[(String, (Executor, () => Unit) => Unit)](
    "task" -> ((executor, work) => executor.execute(() => work())),
    "future" -> ((executor, work) => Future(work())(ExecutionContext.fromExecutor(executor))),
    "javaApi" -> ((executor, work) => Futures.future[Unit](() => work(), ExecutionContext.fromExecutor(executor))),
    "stage" -> ((executor, work) => CompletableFuture.runAsync(() => work(), executor)))

  def playOn(executors: (String, () => Executor)*): Unit = {
    for ((name, make) <- executors; (way, give) <- ways if name != "timer" || way == "task") play(s"oneThread-$name-$way") {
      val executor = make()
      def task(by: (=> Unit) => Any): Note = { by(give(executor, () => heard.add())); heard.next() }
      val first = task(step(_))
      val ofARoot = task(body => withNoPast { body; true })
      val ran = new LinkedBlockingQueue[Boolean]
      val beforeSilent = step { val note = mark(); give(executor, () => ran.add(true)); note }
      take(ran)
      val asked = request(give(executor, () => heard.add()))
      val last = heard.next()
      List(first -> ofARoot, ofARoot -> last, beforeSilent -> last).foreach { case (one, next) => Claims.precedes(one, next) }
      Claims.causes(asked, last)
    }
    for ((name, make) <- executors if name != "timer") play(s"oneThread-$name-identity") {
      val executor = make()
      step(executor.execute(() => heard.add()))
      val (first, reply) = (heard.next(), new CompletableFuture[String])
      val asked = request(reply.thenApplyAsync(java.util.function.Function.identity[String], executor).thenRunAsync(() => heard.add()))
      withNoPast(reply.complete(""))
      val last = heard.next()
      Claims.precedes(first, last)
      Claims.causes(asked, last)
    }
  }

  def playAll(): Unit = {
    playOn(executors: _*)
    play("oneThread-affinityOfTwo") {
      val pool = system.dispatchers.lookup("affinity")
      val notes = List.fill(4)(withNoPast { pool.execute(() => heard.add()); heard.next() })
      for (List(one, next) <- notes.combinations(2)) Claims.notBefore(one, next)
    }
    play("oneThread-afterAThrow") {
      val executor = Executors.newSingleThreadExecutor { worker =>
        val thread = new Thread(worker)
        thread.setUncaughtExceptionHandler((_, _) => ())
        thread
      }
      step(executor.execute { () => heard.add(); throw new IllegalStateException("as planned") })
      step(executor.execute(() => heard.add()))
      Claims.precedes(heard.next(), heard.next())
    }
    play("oneThread-poolOfTwo") {
      val pool = Executors.newFixedThreadPool(2)
      val notes = List.fill(4) { step(pool.execute(() => heard.add())); heard.next() }
      notes.init.foreach(Claims.notBefore(_, notes.last))
    }
    play("oneThread-ofTheJdk") {
      val notes = List.fill(2) {
        step(new CompletableFuture[String]().completeOnTimeout("", 50, TimeUnit.MILLISECONDS).thenRun(() => heard.add()))
        heard.next()
      }
      Claims.notBefore(notes.head, notes.last)
    }
    play("renamedThread") {
      val notes = for (name <- List("first", "second")) yield {
        Thread.currentThread.setName(name)
        val note = mark()
        Claims.sentBy(note, name)
        note
      }
      Claims.precedes(notes.head, notes.last)
    }
  }
}
