package testapp

import java.util.concurrent.{CompletableFuture, LinkedBlockingQueue, PriorityBlockingQueue, ThreadPoolExecutor, TimeUnit}
import org.apache.pekko.actor.ActorRef
import org.apache.pekko.pattern.{pipe, retry, AskTimeoutException, Patterns}
import scala.concurrent.{Await, ExecutionContext, Future, Promise}
import scala.concurrent.duration._
import scala.jdk.FutureConverters._
import scala.util.Try

/** Futures that are shared, merged, raced and passed on. Each part is played by an actor of its own. */
final class CompositionScenes(shared: Shared) {
  import shared._
  private implicit val direct: ExecutionContext = ExecutionContext.parasitic

  def playAll(): Unit = {
    new UngivenReplyScenes(shared).playAll()
    play("sharedFuture")(sharedFuture())
    play("heldInLoop")(heldInLoop())
    play("completeWithInCallback")(completeWithInCallback())
    play("replyAfterSend")(replyAfterSend())
    play("constantReply")(constantReply())
    play("anyOf")(first((a, b) => CompletableFuture.anyOf(a, b)))
    play("anyOfInAllOf")(first((a, b) => CompletableFuture.allOf(CompletableFuture.anyOf(a, b))))
    play("eitherOnExecutor")(eitherOnExecutor())
    play("eitherOvertaken")(eitherOvertaken("late"))
    play("eitherOvertakenByNull")(eitherOvertaken(null))
    play("eitherPassedOver")(eitherPassedOver())
    play("gate")(gate())
    play("priorityPool")(priorityPool())
    play("eventLoop")(eventLoop())
    play("timersWithNoPast")(timersWithNoPast())
    play("minimalStage") {
      val reply = new CompletableFuture[Note]
      step(reply.complete(Await.result(ask(), patience)))
      Claims.causes(reply.minimalCompletionStage().toCompletableFuture.join(), mark())
    }
    play("obtrude") {
      val future = new CompletableFuture[Object]
      val after = markOn(step(future.asScala))
      Claims.before(step { val sent = mark(); future.obtrudeValue("set"); sent }, await(after))
    }
    piped("recover")(_().recover { case _: AskTimeoutException => "late" })
    piped("recoverWith")(ask => ask().recoverWith { case _: AskTimeoutException => ask() })
    piped("exceptionally")(_().asJava.exceptionally(_ => "late").asScala)
    // Akka's stages are this library's, which Pekko does not bring.
    for (converters <- Try(Class.forName("scala.compat.java8.FutureConverters"))) piped("exceptionallyOnAkka") { ask =>
      val stage = converters.getMethod("toJava", classOf[Future[_]]).invoke(null, ask())
      stage.asInstanceOf[CompletableFuture[Any]].exceptionally(_ => "late").asScala
    }
    play("awaitMergedFailure") {
      val failing = Promise[Unit]()
      Future.unit.flatMap(_ => failing.future)
      val marks = new LinkedBlockingQueue[Note]
      val waiter = new Thread(() => { Try(Await.result(failing.future, patience)); marks.put(mark()) })
      Scene.startOutside(waiter)
      while (waiter.getState != Thread.State.TIMED_WAITING) Thread.sleep(1)
      Claims.before(step { val sent = mark(); failing.failure(new IllegalStateException); sent }, take(marks))
    }
    piped("retry")(ask => retry(ask, 3, 1.second)(direct, system.scheduler))
    piped("flatMapped")(ask => Future(mark()).flatMap(_ => ask()))
    piped("composed")(ask => CompletableFuture.runAsync(() => mark()).thenCompose(_ => ask().asJava).asScala)
    piped("completedWith")(ask => Promise[Any]().completeWith(ask()).future)
    piped("besideFailed") { ask =>
      val reply = ask()
      reply.failed.foreach(_ => mark())
      reply
    }
  }

  private def markOn(future: Future[_]): Future[Note] = step(future.map(_ => mark()))

  private def await[T](future: Future[T]): T = step(Await.result(future, patience))

  private def sharedFuture(): Unit = {
    val rate = Promise[Unit]()
    val flows = List.fill(3)(step(mark() -> Future.unit.flatMap(_ => rate.future)))
    val unpaid = markOn(rate.future)
    val releases = flows.map(flow => markOn(flow._2))
    val rated = step { val sent = mark(); rate.success(()); sent }
    for (((paid, _), i) <- flows.zipWithIndex) {
      Claims.notBefore(paid, await(unpaid))
      Claims.before(rated, await(releases(i)))
      for (j <- releases.indices)
        if (i == j) Claims.before(paid, await(releases(j))) else Claims.notBefore(paid, await(releases(j)))
    }
  }

  /** Each round's future comes after the later rounds, and after none of the earlier ones. */
  private def heldInLoop(): Unit = {
    val gates = Vector.fill(100)(Promise[Unit]())
    val end = Promise[Unit]()
    val rounds = step(gates.scanRight(end.future)((gate, next) => gate.future.flatMap(_ => next)))
    val opened = gates.map(gate => step { val sent = mark(); gate.success(()); sent })
    step(end.success(()))
    for (round <- List(0, 1, 37, 64, 99)) {
      val after = await(markOn(rounds(round)))
      opened.take(round).foreach(Claims.notBefore(_, after))
      opened.drop(round).foreach(Claims.before(_, after))
    }
  }

  private def completeWithInCallback(): Unit = {
    val (paid, rate, ready) = (Promise[Unit](), Promise[Unit](), Promise[Unit]())
    step(paid.future.foreach(_ => ready.completeWith(rate.future)))
    val release = markOn(ready.future)
    val payment = step { val sent = mark(); paid.success(()); sent }
    step(rate.success(()))
    Claims.before(payment, await(release))
  }

  private def replyAfterSend(): Unit = {
    val (target, marks) = marker()
    val audit = step(ask().map { reply => val sent = mark(); target ! reply; sent })
    Claims.before(await(audit), take(marks))
  }

  /** The callback sends what happens to be the reply, and is set up after the question. */
  private def constantReply(): Unit = {
    val (target, marks) = marker()
    val done = Note.root("done")
    val store = Doer.spawn(system, "store", (_, context) => context.sender() ! done)
    val audit = step {
      val saved = Patterns.ask(store, Note.root("save"), patience.toMillis)
      val sent = mark()
      saved.foreach(_ => target ! done)
      sent
    }
    Claims.before(audit, take(marks))
    Claims.sent(done, 2)
  }

  /** The loser is complete too, and has the value null, by the time that the callback is set up. */
  private def first(race: (CompletableFuture[Object], CompletableFuture[Object]) => CompletableFuture[_]): Unit = {
    val (loser, winner) = (new CompletableFuture[Object], new CompletableFuture[Object])
    val either = step(race(loser, winner))
    val (won, lost) = (finish(winner, "won"), finish(loser, null))
    val marks = new LinkedBlockingQueue[Note]
    step(either.thenRun(() => marks.add(mark())))
    val after = take(marks)
    Claims.before(won, after)
    Claims.notBefore(lost, after)
  }

  private def eitherOnExecutor(): Unit = {
    val (loser, winner) = (new CompletableFuture[Object], new CompletableFuture[Object])
    val (tasks, marks) = (new LinkedBlockingQueue[Runnable], new LinkedBlockingQueue[Note])
    step(loser.runAfterEitherAsync(winner, () => marks.add(mark()), task => tasks.add(task)))
    val (won, lost) = (finish(winner, "won"), finish(loser, null))
    take(tasks).run()
    val after = take(marks)
    Claims.before(won, after)
    Claims.notBefore(lost, after)
  }

  /** By the time that the executor runs the callback, the JDK gives it the other future's value. */
  private def eitherOvertaken(lateValue: Object): Unit = {
    val (late, early) = (new CompletableFuture[Object], new CompletableFuture[Object])
    val (tasks, marks) = (new LinkedBlockingQueue[Runnable], new LinkedBlockingQueue[(Object, Note)])
    step(late.acceptEitherAsync(early, (value: Object) => marks.add(value -> mark()), (task: Runnable) => tasks.add(task)))
    val sent = Map[Object, Note]("early" -> finish(early, "early"), lateValue -> finish(late, lateValue))
    take(tasks).run()
    val (taken, after) = take(marks)
    for ((value, note) <- sent) if (value == taken) Claims.before(note, after) else Claims.notBefore(note, after)
  }

  /** The first source completes just after the JDK has taken the second's value. */
  private def eitherPassedOver(): Unit = {
    val late = new CompletableFuture[Object]
    val sent = new LinkedBlockingQueue[Note]
    val early = new CompletableFuture[Object] {
      override def toCompletableFuture: CompletableFuture[Object] = {
        if (!Scene.isDone(this)) sent.add(finish(this, "early"))
        this
      }
    }
    val marks = new LinkedBlockingQueue[Note]
    step(late.acceptEitherAsync(early, (_: Object) => marks.add(mark()), (task: Runnable) => { sent.add(finish(late, "late")); task.run() }))
    val after = take(marks)
    Claims.before(take(sent), after)
    Claims.notBefore(take(sent), after)
  }

  private def finish(future: CompletableFuture[Object], value: Object): Note =
    step { val sent = mark(); future.complete(value); sent }

  private def gate(): Unit = {
    val parts = Array.fill(500)(new CompletableFuture[Object])
    val warm = step(CompletableFuture.allOf(parts: _*))
    val loaded = step(parts.map { part => val sent = mark(); part.complete("loaded"); sent })
    val marks = new LinkedBlockingQueue[Note]
    Doer.once(system, "caller", (_, _) => warm.thenRun(() => marks.add(mark())))
    Claims.before(loaded.last, take(marks))
    Claims.recordsAtMost("caller", 10)
  }

  private def priorityPool(): Unit = {
    val marks = new LinkedBlockingQueue[Note]
    final class Job extends Runnable with Comparable[Job] {
      def run(): Unit = marks.add(mark())
      def compareTo(other: Job): Int = 0
    }
    val pool = new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new PriorityBlockingQueue[Runnable])
    pool.prestartAllCoreThreads()
    for (executor <- List(ExecutionContext.fromExecutor(pool), direct); delay <- List(0.millis, 1.milli)) {
      val before = step { val sent = mark(); system.scheduler.scheduleOnce(delay, new Job)(executor); sent }
      Claims.before(before, take(marks))
    }
  }

  private def eventLoop(): Unit = {
    val (tasks, marks) = (new LinkedBlockingQueue[Runnable], new LinkedBlockingQueue[Note])
    val task: Runnable = () => marks.add(mark())
    val loop = ExecutionContext.fromExecutor(tasks.add(_))
    val before = step { val sent = mark(); system.scheduler.scheduleOnce(1.milli, task)(loop); sent }
    Scene.startOutside(new Thread(take(tasks)))
    Claims.before(before, take(marks))
  }

  /** Both run on the scheduler's own thread. */
  private def timersWithNoPast(): Unit = {
    val marks = new LinkedBlockingQueue[Note]
    def fire(): Note = { system.scheduler.scheduleOnce(1.milli)(marks.add(mark())); take(marks) }
    Claims.notBefore(fire(), fire())
  }

  /** The reply comes only when all is set up. */
  private def piped(name: String)(guarded: (() => Future[Any]) => Future[Any]): Unit = play(name) {
    val (target, marks) = marker()
    val askers = new LinkedBlockingQueue[ActorRef]
    val payment = Doer.spawn(system, "payment", (_, context) => askers.add(context.sender()))
    step(guarded(() => Patterns.ask(payment, Note.root("capture"), patience.toMillis)).pipeTo(target))
    val ack = Note.root("ack")
    step(take(askers) ! ack)
    Claims.causes(ack, take(marks))
    Claims.sent(ack, 1)
    Claims.received(ack, 1)
  }

  private def marker(): (ActorRef, LinkedBlockingQueue[Note]) = {
    val marks = new LinkedBlockingQueue[Note]
    (Doer.spawn(system, "marker", (_, _) => marks.add(mark())), marks)
  }
}
