package testapp

import java.util.concurrent.{CompletableFuture, Semaphore}
import scala.util.Random

/**
 * Waits are never races. A program is a tree of a library's ways to wait for some parts, whose leaves send notes. Each part ends before
 * its waiter begins to wait, or after. Either way its note must come before the waiter's, or lie in an unknown past of the waiter's.
 */
abstract class FiberWaits[F](shared: Shared, library: String) {
  /**
   * @param build starts the parts, runs the other effect, and then waits for all. A part cannot be cancelled
   * @param isFollowed whether the order must be known
   */
  protected class Way(val name: String, val isFollowed: Boolean, val build: (List[F], F) => F)

  protected def way(name: String, isFollowed: Boolean = true)(build: (List[F], F) => F): Way = new Way(name, isFollowed, build)

  protected def ways: Vector[Way]
  protected def blocking(code: => Any): F
  protected def sleep(millis: Int): F
  protected def all(steps: F*): F
  protected def uncancelable(effect: F): F
  protected def onCancel(effect: F, finalizer: F): F
  protected def launch(effect: F): Unit

  private val (leaves, last) = (new Marks(shared), new Marks(shared))
  private val Parts = 2

  /** The semaphore orders nothing. It keeps a part from being cancelled before it has begun. */
  private def waiting(way: Way, delays: List[Int], waitersDelay: Int)(part: Int => F): F = {
    val begun = new Semaphore(0)
    val parts = delays.zipWithIndex.map { case (delay, at) => uncancelable(all(blocking(begun.release()), sleep(delay), part(at))) }
    way.build(parts, all(blocking(begun.acquire(parts.size)), sleep(waitersDelay)))
  }

  private def check(name: String, used: Seq[Way], notes: Int, program: => F): Unit = shared.play(s"$library-$name") {
    shared.step(launch(all(program, blocking(last.add()))))
    val after = last.next()
    List.fill(notes)(leaves.next()).foreach(if (used.forall(_.isFollowed)) Claims.before(_, after) else Claims.mayBeBefore(_, after))
    if (used.forall(_.isFollowed)) Claims.hasKnownPast(after, true)
  }

  /** Blocks until a stranger has run this wait for a fiber's end. The semaphore orders nothing. */
  protected def untilEnded(await: F): F = blocking {
    val ended = new Semaphore(0)
    shared.withNoPast { launch(all(await, blocking(ended.release()))); true }
    ended.acquire()
  }

  /**
   * An end that would interrupt a child that is still waiting, unless it cannot be interrupted. Here the child has ended before.
   *
   * @param end starts the child, calls `untilEnded` for it, and then ends
   * @param promise makes an effect that waits, and one that ends that wait
   * @param joins whether the end joins the child after all
   */
  protected def forgetJoin(name: String, end: F => F, promise: () => (F, F), joins: Boolean = false): Unit =
    for (isSure <- List(false, true)) shared.play(s"$library-forgottenJoin-$name-$isSure") {
      val heard = new Marks(shared)
      val (answer, give) = promise()
      val await = all(blocking(heard.add()), answer, blocking(shared.mark()))
      shared.step(launch(all(end(if (isSure) uncancelable(await) else await), blocking(heard.add()))))
      val asked = heard.next()
      val answered = shared.step { val note = shared.mark(); launch(give); note }
      val after = heard.next()
      Claims.before(asked, after)
      if (isSure || joins) Claims.before(answered, after) else Claims.notBefore(answered, after)
    }

  /**
   * The same end, for a child that has had its answer and is still running.
   *
   * @param end starts the child, runs the other effect, and then ends
   */
  protected def forgetRunning(name: String, end: (F, F) => F, promise: () => (F, F)): Unit =
    for (kind <- List("plain", "sure", "finalizer")) shared.play(s"$library-forgottenRunning-$name-$kind") {
      val (heard, goesOn) = (new Marks(shared), new Semaphore(0))
      val ((answer, give), (never, _)) = (promise(), promise())
      val await = all(blocking(heard.add()), answer, blocking(shared.mark()))
      val rest = all(blocking(goesOn.release()), never)
      val child = all(if (kind == "sure") uncancelable(await) else await, if (kind == "finalizer") onCancel(rest, blocking(heard.add())) else rest)
      shared.step(launch(all(end(child, blocking(goesOn.acquire())), blocking(heard.add()))))
      val asked = heard.next()
      val answered = shared.step { val note = shared.mark(); launch(give); note }
      val finalized = Option.when(kind == "finalizer")(heard.next())
      val after = heard.next()
      (asked :: finalized.toList).foreach(Claims.before(_, after))
      if (kind == "plain") Claims.notBefore(answered, after) else Claims.before(answered, after)
    }

  /**
   * Nothing shows whether a fiber heeds that its try to complete a promise has failed.
   *
   * @param attempt makes a promise, and gives the effect that tries
   */
  protected def tooLate(name: String)(attempt: => F): Unit = shared.play(s"$library-tooLate-$name") {
    val (heard, done, effect) = (new Marks(shared), new Semaphore(0), attempt)
    val won = shared.step { val note = shared.mark(); launch(all(effect, blocking(done.release()))); note }
    done.acquire()
    // An unknown past's date is rounded up to 4 ms.
    Thread.sleep(10)
    val later = shared.step(shared.mark())
    shared.step(launch(all(effect, blocking(heard.add()))))
    val lost = heard.next()
    Claims.mayBeBefore(won, lost)
    Claims.notBefore(won, lost)
    Claims.cannotBeBefore(later, lost)
  }

  /** A cancellation waits for the application's blocking call, however that reads its future. */
  protected def blockedReads(end: (F, F) => F, never: F, runSync: CompletableFuture[String] => Any): Unit =
    for ((name, read) <- List[(String, CompletableFuture[String] => Any)]("join" -> (_.join()), "runSync" -> runSync); isEarly <- List(false, true))
      shared.play(s"$library-blockedRead-$name-$isEarly") {
        val (heard, begun, answer) = (new Marks(shared), new Semaphore(0), new CompletableFuture[String])
        def give() = shared.step { val note = shared.mark(); answer.complete(""); note }
        val early = Option.when(isEarly)(give())
        val child = all(blocking { begun.release(2); read(answer) }, never)
        shared.step(launch(all(end(child, blocking(begun.acquire())), blocking(heard.add()))))
        begun.acquire()
        Claims.before(early.getOrElse(give()), heard.next())
      }

  def playAll(): Unit = {
    val leaf = blocking(leaves.add())
    for (way <- ways; (timing, delays, waiters) <- List(("early", List(0, 0), 20), ("late", List(10, 20), 0), ("between", List(0, 30), 15)))
      check(s"${way.name}-$timing", List(way), Parts, waiting(way, delays, waiters)(_ => leaf))
    for (seed <- 1 to Integer.getInteger("programs.drawn", 10).intValue) {
      val random = new Random(seed)
      val used = Vector.fill(1 + Parts)(ways(random.nextInt(ways.size)))
      def timed(way: Way)(part: Int => F) = waiting(way, List.fill(Parts)(random.nextInt(3) * 8), random.nextInt(3) * 15)(part)
      check(used.map(_.name).mkString("", "+", s"-$seed"), used, Parts * Parts, timed(used.last)(at => timed(used(at))(_ => leaf)))
    }
  }
}
