package testapp

import java.util.concurrent.{Callable, CancellationException, CompletableFuture, CountDownLatch, ExecutorService, Executors, ForkJoinPool, FutureTask, LinkedBlockingQueue}
import java.util.stream.IntStream
import org.apache.pekko.actor.{AbstractActor, Props, Status}
import org.apache.pekko.routing.{Group, ScatterGatherFirstCompletedGroup, TailChoppingGroup}
import scala.concurrent.Await
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._

/** Work that a step hands to threads, pools and routers, and waits for. */
final class ThreadScenes(shared: Shared) {
  import shared._

  def playAll(): Unit = {
    play("ownThread")(ownThread(task => { val thread = new Thread(task); thread.start(); thread }))
    play("threadSubclass")(ownThread { task =>
      val thread = new Thread { override def run(): Unit = task.run() }
      thread.start()
      thread
    })
    if (Runtime.version.feature >= 21) play("virtualThread")(ownThread { task =>
      val builder = classOf[Thread].getMethod("ofVirtual").invoke(null)
      val unstarted = Class.forName("java.lang.Thread$Builder").getMethod("unstarted", classOf[Runnable])
      val thread = unstarted.invoke(builder, task).asInstanceOf[Thread]
      thread.start()
      thread
    })
    play("joinOfAnothersThread")(joinOfAnothersThread())
    play("poolThread")(poolThread())
    play("ownThreadIsCaused")(startedFor(new Thread(_).start())(Claims.causes))
    play("librarysThread")(startedFor(testlibrary.Workers.start)(Claims.mayCause))
    val ways = List[Runnable => Unit](
      Executors.newCachedThreadPool().submit(_), ForkJoinPool.commonPool.execute(_), system.dispatcher.execute, CompletableFuture.runAsync(_))
    play("librarysWrapper")(for (give <- ways) startedFor(work => give(testlibrary.Workers.wrap(work)))(Claims.causes))
    play("taskInAnotherPackage")(startedFor(work => ways.head(testlibrary.Courier.delivery(Note.root("parcel"), _ => work.run())))(Claims.causes))
    play("librarysLoop") {
      val jobs = new LinkedBlockingQueue(List("job").asJava)
      for (give <- ways) startedFor(work => give(testlibrary.Workers.drain(jobs, _ => work.run())))(Claims.mayCause)
    }
    play("librarysLoopCompletes") {
      val (done, marks) = (new CompletableFuture[String], new LinkedBlockingQueue[Note])
      step(done.thenRun(() => marks.add(mark())))
      val jobs = new LinkedBlockingQueue(List("another's job").asJava)
      Claims.notKnownToCause(request(ways.head(testlibrary.Workers.drain(jobs, done.complete(_)))), take(marks))
    }
    play("librarysLoopHandsOn") {
      val (promise, marks) = (scala.concurrent.Promise[String](), new LinkedBlockingQueue[Note])
      val work: Runnable = () => marks.add(mark())
      step(promise.future.foreach(_ => work.run())(system.dispatcher))
      val jobs = new LinkedBlockingQueue(List("another's job").asJava)
      for (handOn <- ((_: Runnable) => { promise.success(""); () }) :: ways)
        Claims.notKnownToCause(request(ways.head(testlibrary.Workers.drain(jobs, _ => handOn(work)))), take(marks))
    }
    play("librarysCall")(for (give <- ways) {
      val (done, marks) = (new CompletableFuture[String], new LinkedBlockingQueue[Note])
      step(done.thenRun(() => marks.add(mark())))
      Claims.causes(request(give(testlibrary.Workers.answer(done))), take(marks))
    })
    play("threadAsTask")(threadAsTask())
    play("cancelledTask")(cancelledTask())
    play("parallelStreamCauses")(handsOut(inParallel))
    play("invokeAny")(handsOut(task => new ForkJoinPool(1).invokeAny(List[Callable[Unit]](() => task.run()).asJava)))
    if (Runtime.version.feature >= 21) play("virtualInvokeAny")(handsOut { task =>
      val pool = classOf[Executors].getMethod("newVirtualThreadPerTaskExecutor").invoke(null)
      pool.asInstanceOf[ExecutorService].invokeAny(List[Callable[Unit]](() => task.run()).asJava)
    })
    val mute = List(sink.path.toStringWithoutAddress)
    play("scatterGatherTimeOut")(routerGivesUp(ScatterGatherFirstCompletedGroup(mute, 1.milli)))
    play("scatterGatherToNobody")(routerGivesUp(ScatterGatherFirstCompletedGroup(List.empty[String], 1.milli)))
    play("tailChoppingTimeOut")(routerGivesUp(TailChoppingGroup(mute, 1.milli, 1.minute)))
  }

  private def ownThread(start: Runnable => Thread): Unit = step {
    val inside = new LinkedBlockingQueue[(Note, Note)]
    val before = mark()
    val thread = start(() => inside.add(mark() -> Await.result(ask(), patience)))
    val meanwhile = mark()
    thread.join()
    val (sent, reply) = take(inside)
    Claims.before(before, sent)
    Claims.notBefore(meanwhile, sent)
    Claims.before(reply, mark())
  }

  private def startedFor(start: Runnable => Unit)(claim: (Note, Note) => Unit): Unit = {
    val (go, marks) = (Note.root("go"), new LinkedBlockingQueue[Note])
    system.actorOf(Doer.props((_, _) => start(() => marks.add(mark())))) ! go
    claim(go, take(marks))
  }

  private def joinOfAnothersThread(): Unit = {
    val replies = new LinkedBlockingQueue[Note]
    val thread = new Thread(() => replies.put(Await.result(ask(), patience)))
    Scene.startOutside(thread)
    Claims.precedes(take(replies), step { thread.join(); mark() })
  }

  /** The pool starts the thread, though its task and its class are the application's. */
  private def poolThread(): Unit = {
    val marks = new LinkedBlockingQueue[Note]
    val pool = Executors.newSingleThreadExecutor(work => new Thread { override def run(): Unit = { marks.add(mark()); work.run() } })
    val before = step { val sent = mark(); pool.execute(() => ()); sent }
    Claims.notBefore(before, take(marks))
  }

  private def threadAsTask(): Unit = {
    val marks = new LinkedBlockingQueue[Note]
    val pool = Executors.newSingleThreadExecutor()
    val before = step { val sent = mark(); pool.execute(new Thread(() => marks.put(mark()))); sent }
    Claims.before(before, take(marks))
  }

  private def cancelledTask(): Unit = {
    val marks = new LinkedBlockingQueue[Note]
    val cancelled = new CountDownLatch(1)
    val task = new FutureTask[Unit](() => { marks.add(mark()); cancelled.await() })
    val runner = new Thread(task)
    Scene.startOutside(runner)
    val inside = take(marks)
    task.cancel(false)
    cancelled.countDown()
    while (!Scene.isDone(runner)) Thread.sleep(1)
    try task.get()
    catch { case _: CancellationException => Claims.notBefore(inside, mark()) }
  }

  /** Runs the task in a part that another thread has taken. */
  private def inParallel(task: Runnable): Unit = {
    val (caller, taken) = (Thread.currentThread, new CountDownLatch(1))
    IntStream.range(0, 2).parallel.forEach { _ =>
      if (Thread.currentThread == caller) taken.await()
      else { task.run(); taken.countDown() }
    }
  }

  private def handsOut(runElsewhere: Runnable => Unit): Unit = {
    val replies = new LinkedBlockingQueue[Note]
    runElsewhere(() => replies.add(Await.result(ask(), patience)))
    Claims.causes(take(replies), mark())
  }

  private def routerGivesUp(routing: Group): Unit = {
    val marks = new LinkedBlockingQueue[Note]
    val router = system.actorOf(routing.props())
    val go = Note.root("go")
    system.actorOf(Props(new AbstractActor {
      def createReceive(): AbstractActor.Receive = receiveBuilder().matchAny {
        case _: Status.Failure => marks.add(mark())
        case _                 => router.tell("count", getSelf())
      }.build()
    })) ! go
    Claims.causes(go, take(marks))
  }
}
