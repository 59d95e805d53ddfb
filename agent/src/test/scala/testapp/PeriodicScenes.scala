package testapp

import java.util.{Timer, TimerTask}
import java.util.concurrent.{Executors, ForkJoinPool, LinkedBlockingQueue, ScheduledExecutorService}
import java.util.concurrent.TimeUnit.MILLISECONDS
import java.util.concurrent.atomic.AtomicInteger
import org.apache.pekko.actor.Cancellable
import scala.concurrent.{Await, ExecutionContext}
import scala.concurrent.duration._

/** Periodic tasks, on each scheduler that starts a run only when the one before has ended. */
final class PeriodicScenes(shared: Shared) {
  import shared._

  /** Starts a periodic task, and returns the way to cancel it. */
  private type Way = Runnable => () => Unit

  private val pool = Executors.newScheduledThreadPool(3)

  private def onJdk(name: String, on: ScheduledExecutorService): List[(String, Way)] = {
    def cancels(task: java.util.concurrent.Future[_]): () => Unit = () => task.cancel(false)
    List(
      s"${name}Rate" -> (task => cancels(on.scheduleAtFixedRate(task, 1, 1, MILLISECONDS))),
      s"${name}Delay" -> (task => cancels(on.scheduleWithFixedDelay(task, 1, 1, MILLISECONDS))))
  }

  private def onFramework(name: String, on: ExecutionContext): List[(String, Way)] = {
    def cancels(task: Cancellable): () => Unit = () => task.cancel()
    List(
      s"${name}Rate" -> (task => cancels(system.scheduler.scheduleAtFixedRate(1.milli, 1.milli)(task)(on))),
      s"${name}Delay" -> (task => cancels(system.scheduler.scheduleWithFixedDelay(1.milli, 1.milli)(task)(on))))
  }

  private val onTimer: Way = { task =>
    val timer = new Timer(true)
    timer.schedule(new TimerTask { def run(): Unit = task.run() }, 1, 1)
    () => timer.cancel()
  }

  def playAll(): Unit = {
    val forking = (new ForkJoinPool(3): AnyRef) match {
      case sinceJdk25: ScheduledExecutorService => onJdk("Forking", sinceJdk25)
      case _                                    => Nil
    }
    val ways = onJdk("Pool", pool) ++ forking ++ onFramework("Dispatcher", system.dispatcher) ++
      onFramework("Executor", ExecutionContext.fromExecutor(pool)) :+ ("Timer" -> onTimer)
    for ((name, way) <- ways) {
      play(s"periodicOn$name")(runsInOrder(task => step(way(task))))
      play(s"periodicRootOn$name")(runsInOrder(task => withNoPast(way(task))))
    }
    for ((name, way) <- ways) play(s"periodicPassesRunOn$name") {
      val marks = new LinkedBlockingQueue[Note]
      val cancel = withNoPast(way(() => marks.add(mark())))
      val runs = List.fill(4)(take(marks))
      cancel()
      Claims.directlyBefore(runs.head, runs.last)
    }
    play("periodicRootRunsAtOnce")(runsAtOnce())
    play("periodicAndIdle")(idleRunsLeaveNoRecord())
  }

  private def runsInOrder(start: Way): Unit = {
    val (marks, runs) = (new LinkedBlockingQueue[Note], new AtomicInteger)
    val cancel = start(() => runs.incrementAndGet() match {
      case 1 => marks.add(Await.result(ask(), patience))
      case 3 => marks.add(mark())
      case 4 => system.dispatcher.execute(() => marks.add(mark()))
      case _ =>
    })
    val (reply, later, inItsTask) = (take(marks), take(marks), take(marks))
    cancel()
    Claims.precedes(reply, later)
    Claims.precedes(later, inItsTask)
  }

  /** The first run takes place inside the call that schedules the task. */
  private def runsAtOnce(): Unit = {
    val marks = new LinkedBlockingQueue[Note]
    val task = withNoPast(system.scheduler.scheduleWithFixedDelay(Duration.Zero, 10.millis)(() => marks.add(mark()))(ExecutionContext.parasitic))
    Claims.precedes(take(marks), take(marks))
    task.cancel()
  }

  private def idleRunsLeaveNoRecord(): Unit = {
    val (marks, runs) = (new LinkedBlockingQueue[Note], new AtomicInteger)
    val cancel = new LinkedBlockingQueue[() => Unit]
    val task: Runnable = () => if (Set(1, 50)(runs.incrementAndGet())) marks.add(mark())
    Doer.spawn(system, "owner", (_, _) => cancel.add(onJdk("", pool).head._2(task))) ! Note.root("go")
    Claims.precedes(take(marks), take(marks))
    take(cancel)()
    Claims.recordsAtMost("owner", 7)
  }
}
