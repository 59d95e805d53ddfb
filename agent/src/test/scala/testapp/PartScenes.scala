package testapp

import java.util.concurrent._
import java.util.stream.IntStream
import scala.jdk.CollectionConverters._
import scala.util.Try

/** Work in several parts, which nobody joins one by one. */
final class PartScenes(shared: Shared) {
  import shared._
  private val marks = new LinkedBlockingQueue[Note]
  private val forking = new ForkJoinPool(2)

  def playAll(): Unit = {
    val callers = Map[String, (=> Unit) => Unit]("Step" -> (step(_)), "Root" -> (withNoPast(_)))
    for ((name, by) <- callers) {
      play(s"forEachOrderedBy$name") {
        by(twoAtOnce().forEachOrdered(_ => marks.add(mark())))
        Claims.before(take(marks), take(marks))
      }
      play(s"reduceBy$name") {
        by(twoAtOnce().map { _ => marks.add(mark()); 1 }.reduce { (one, other) => marks.add(mark()); one + other })
        lastFollowsBoth()
      }
      play(s"firstCompleteBy$name") {
        by(forking.invoke(new Half(null, new CyclicBarrier(2))))
        lastFollowsBoth()
      }
    }
    play("reusedCompleter") {
      val task = new Half(null, new CyclicBarrier(2))
      def run() = step { task.reinitialize(); forking.invoke(task); (List.fill(3)(take(marks)), mark()) }
      val ((earlier, _), (parts, after)) = (run(), run())
      parts.foreach(Claims.before(_, after))
      earlier.foreach(Claims.notBefore(_, after))
    }
    val pools = Map("Cached" -> Executors.newCachedThreadPool(), "Forking" -> forking) ++ Option.when(Runtime.version.feature >= 21)(
      "Virtual" -> classOf[Executors].getMethod("newVirtualThreadPerTaskExecutor").invoke(null).asInstanceOf[ExecutorService])
    for ((name, pool) <- pools) {
      play(s"invokeAllOn$name")(afterBoth(fail = false)(pool.invokeAll(_)))
      play(s"invokeAnyFailsOn$name")(afterBoth(fail = true)(tasks => Try(pool.invokeAny(tasks))))
    }
  }

  private def twoAtOnce(): IntStream = {
    val both = new CyclicBarrier(2)
    IntStream.range(0, 2).parallel.peek(_ => both.await())
  }

  private def lastFollowsBoth(): Unit = {
    val (one, other, last) = (take(marks), take(marks), take(marks))
    Claims.notBefore(one, other)
    List(one, other).foreach(Claims.before(_, last))
  }

  /** The first task ends last, so whoever waits for each in turn finds the second done. */
  private def afterBoth(fail: Boolean)(await: java.util.List[Callable[Unit]] => Any): Unit = {
    val both = new CyclicBarrier(2)
    def task(millis: Int): Callable[Unit] = () => { both.await(); Thread.sleep(millis); marks.add(mark()); if (fail) throw new Planned }
    step { await(List(task(30), task(0)).asJava); marks.add(mark()) }
    lastFollowsBoth()
  }

  /** One of two halves, of which the later one goes on, as in the reductions of a ConcurrentHashMap. */
  private final class Half(parent: Half, both: CyclicBarrier) extends CountedCompleter[Void](parent) {
    def compute(): Unit = {
      if (parent == null) { addToPendingCount(1); new Half(this, both).fork() }
      both.await()
      marks.add(mark())
      if ((if (parent == null) this else parent).firstComplete() != null) { marks.add(mark()); quietlyCompleteRoot() }
    }
  }
}
