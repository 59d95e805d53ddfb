package testapp

import java.util.concurrent.LinkedBlockingQueue
import scala.concurrent.{Await, Future}

/** What cats-effect and ZIO must both show. `F` is the library's effect. */
abstract class FiberScenes[F](shared: Shared, library: String) {
  import shared._

  protected val heard = new Marks(shared)

  protected def delay(code: => Any): F
  protected def sleep(millis: Int): F
  protected def all(steps: F*): F
  protected def launch(effect: F): Unit
  protected def runAndWait(effect: F): Unit
  protected def toFuture(effect: F): Future[Any]
  protected def fromFuture(future: => Future[Any]): F

  /** Forks the first, runs the second, and then joins. */
  protected def forkJoin(child: F, meanwhile: F): F

  /** Forks the first, runs the second, and then cancels. */
  protected def forkCancel(child: F, meanwhile: F): F
  protected def onCancel(effect: F, finalizer: F): F
  protected def race(one: F, other: F): F

  /** Makes a promise, and gives the effects that complete it and that wait for it. */
  protected def promises: List[(String, () => (F, F))]

  /** The same for a queue's offer and take. */
  protected def queues: List[(String, () => (F, F))]

  /** Each leaves its thread, and goes on. */
  protected def hops: List[(String, F => F)]

  /** Each runs all at once, and waits for all. */
  protected def joins: List[(String, List[F] => F)]

  protected def scene(name: String)(script: => Unit): Unit = play(s"$library-$name")(script)
  protected def note: F = delay(heard.add())
  protected def launched(effect: F): Note = { step(launch(effect)); heard.next() }

  /** Holds a fiber up, in a way that orders nothing. */
  private final class Gate {
    private val opened = new LinkedBlockingQueue[Boolean]
    def open: F = delay(opened.add(true))
    def pass: F = delay(take(opened))
  }

  def playAll(): Unit = {
    scene("launch") {
      val asked = request { heard.add(); launch(note) }
      val (before, inside) = (heard.next(), heard.next())
      Claims.causes(asked, inside)
      Claims.before(before, inside)
      Claims.sentByAnActor(inside)
      // They share threads, and nothing else.
      List.fill(8)(launched(note)).foreach(Claims.notBefore(inside, _))
    }
    scene("launchTooEarly") {
      val later = step { launch(all(sleep(30), note)); mark() }
      Claims.notBefore(later, heard.next())
    }
    for ((name, hop) <- hops) scene(name) {
      val asked = request(launch(all(List.fill(20)(all(hop(note), note)): _*)))
      val notes = List.fill(40)(heard.next())
      notes.zip(notes.tail).foreach { case (one, next) => Claims.before(one, next) }
      Claims.causes(asked, notes.last)
      Claims.hasKnownPast(notes.last, true)
    }
    for ((name, child, meanwhile) <- List(("joinEarly", all(sleep(40), note), sleep(0)), ("joinLate", note, sleep(40)))) scene(name) {
      Claims.before(launched(all(forkJoin(child, meanwhile), note)), heard.next())
    }
    for ((name, join) <- joins) scene(name) {
      for (round <- 0 to 9) {
        val asked = request(launch(all(join(List.tabulate(3)(at => all(sleep((at + round) % 3 * (round % 2) * 10), note))), note)))
        val (parts, after) = (List.fill(3)(heard.next()), heard.next())
        parts.foreach(Claims.before(_, after))
        Claims.causes(asked, after)
        // With fewer places than parts, one part waits for another.
        if (!name.endsWith("N")) {
          Claims.notBefore(parts.head, parts.last)
          Claims.hasKnownPast(after, true)
        }
      }
    }
    scene("race")(Claims.before(launched(all(race(all(sleep(10), note), sleep(60000)), note)), heard.next()))
    for ((name, busy) <- List("cancelAsleep" -> false, "cancelBusy" -> true)) scene(name) {
      val (begun, held) = (new Gate, new Gate)
      val child = onCancel(all(begun.open, if (busy) held.pass else sleep(0), sleep(60000)), note)
      val before = launched(all(forkCancel(child, all(begun.pass, sleep(20), note)), note))
      Thread.sleep(50)
      step(launch(held.open))
      val (cleaned, after) = (heard.next(), heard.next())
      Claims.before(before, cleaned)
      Claims.before(cleaned, after)
    }
    for ((name, make) <- promises; waitsFirst <- List(true, false)) scene(s"$name-$waitsFirst") {
      val (complete, await) = step(make())
      def waiter() = { step(launch(all(await, note))); Thread.sleep(30) }
      if (waitsFirst) waiter()
      val completed = launched(all(note, complete))
      if (!waitsFirst) { Thread.sleep(30); waiter() }
      Claims.before(completed, heard.next())
    }
    scene("ask") {
      val reply = new LinkedBlockingQueue[Future[Note]]
      val after = launched(all(fromFuture { val asked = ask(); reply.add(asked); asked }, note))
      Claims.causes(Await.result(take(reply), patience), after)
    }
    for ((name, effect) <- List("waitForQuick" -> note, "waitForSlow" -> all(sleep(20), note))) scene(name) {
      val after = step { runAndWait(effect); mark() }
      Claims.before(heard.next(), after)
    }
    scene("toFuture") {
      val after = step { Await.result(toFuture(all(sleep(10), note)), patience); mark() }
      Claims.before(heard.next(), after)
    }
    for ((name, make) <- queues) scene(name) {
      val (offer, take) = step(make())
      val offered = launched(all(note, offer))
      Thread.sleep(30)
      Claims.hasKnownPast(offered, true)
      Claims.hasKnownPast(launched(all(take, note)), false)
    }
  }
}
