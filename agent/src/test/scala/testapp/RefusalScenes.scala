package testapp

import com.typesafe.config.Config
import java.util.concurrent.{CyclicBarrier, LinkedBlockingQueue}
import org.apache.pekko.actor.{ActorRef, ActorSystem, Props}
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.dispatch.{MailboxType, MessageQueue, UnboundedMailbox}
import org.apache.pekko.pattern.CircuitBreaker
import scala.concurrent.{Future, Promise}
import scala.concurrent.duration._
import scala.util.Try

/** The framework refuses a call, or lets it through, for what another has done. */
final class RefusalScenes(shared: Shared) {
  import shared._

  def playAll(): Unit = {
    play("takenName")(takenName())
    play("reservedName")(reservedName())
    play("stoppedSystem")(stoppedSystem())
    play("openBreaker")(List(2, 70).foreach(openBreaker))
    play("lateFailure")(lateFailure())
    play("halfOpenBreaker")(halfOpenBreaker())
    play("breakersListener")(breakersListener())
    play("addedListeners")(addedListeners())
    play("stashAtBreaker")(stashAtBreaker())
  }

  private def before(deed: => Any): Note = step { val note = mark(); deed; note }

  private def after(holds: => Boolean): Note = step { assert(holds); mark() }

  /** A breaker calls itself half-open just before it is ready for a call. Its listeners come after. */
  private val halfOpened = new LinkedBlockingQueue[Unit]

  private def breakerOf(failures: Int, reset: FiniteDuration = 1.hour) =
    withNoPast(CircuitBreaker(system.scheduler, failures, patience, reset).onHalfOpen(halfOpened.add(())))

  private def refuses(breaker: CircuitBreaker) = Try(breaker.withSyncCircuitBreaker(())).isFailure

  private def takenName(): Unit = {
    val (first, later) = step { val note = mark(); system.actorOf(Props.empty, "taken"); (note, mark()) }
    val refused = after(Try(system.actorOf(Props.empty, "taken")).isFailure)
    Claims.precedes(first, refused)
    Claims.notBefore(later, refused)
    Claims.notBefore(first, after(Try(system.actorOf(Props.empty, "not/valid")).isFailure))
  }

  /** The winner is still making its actor's mailbox. */
  private def reservedName(): Unit = {
    val other = ActorSystem("slow", Scene.config(s"""slow.mailbox-type = "${classOf[SlowMailbox].getName}""""))
    val marks = new LinkedBlockingQueue[Note]
    system.actorOf(Doer.props { (_, _) => marks.add(mark()); other.actorOf(Props.empty.withMailbox("slow"), "one") }) ! Note.root("go")
    SlowMailbox.gate.await()
    Claims.precedes(take(marks), after(Try(other.actorOf(Props.empty, "one")).isFailure))
    SlowMailbox.gate.await()
  }

  private def stoppedSystem(): Unit = {
    val other = ActorSystem("stopped", system.settings.config)
    val stop = before(other.terminate())
    while (!Scene.isDone(other.whenTerminated)) Thread.sleep(1)
    Claims.precedes(stop, after(Try(other.actorOf(Props.empty)).isFailure))
  }

  private def openBreaker(failures: Int): Unit = {
    val breaker = breakerOf(failures)
    val forgiven = before { breaker.fail(); breaker.succeed() }
    val first = before(breaker.withCircuitBreaker(Future.failed(new IllegalStateException)))
    Claims.notBefore(first, after(breaker.isClosed))
    val counted = first :: List.fill(failures - 1)(before(breaker.fail()))
    val needless = before(breaker.fail())
    Claims.notBefore(first, step { breaker.fail(); mark() })
    for (found <- List(after(refuses(breaker)), after(breaker.isOpen), after(!breaker.isClosed))) {
      counted.foreach(Claims.precedes(_, found))
      List(forgiven, needless).foreach(Claims.notBefore(_, found))
    }
  }

  /** Calls that began while it was closed go on counting. */
  private def lateFailure(): Unit = {
    val (breaker, results) = (breakerOf(1), List.fill(2)(Promise[Unit]()))
    results.foreach(it => step(breaker.withCircuitBreaker(it.future)))
    val opening = before(breaker.fail())
    val late = before { results.head.success(()); results.last.failure(new IllegalStateException) }
    val found = after(refuses(breaker))
    Claims.precedes(opening, found)
    Claims.notBefore(late, found)
  }

  private def halfOpenBreaker(): Unit = {
    val (breaker, result) = (breakerOf(1, 1.milli), Promise[Unit]())
    for (_ <- 1 to 3) {
      val opening = before(breaker.fail())
      take(halfOpened)
      Claims.precedes(opening, after(breaker.isHalfOpen))
    }
    val trial = before(breaker.withCircuitBreaker(result.future))
    Claims.notBefore(trial, after(breaker.isHalfOpen))
    Claims.precedes(trial, after(refuses(breaker)))
    val closing = before(result.success(()))
    val passed = after(!refuses(breaker))
    Claims.precedes(closing, passed)
    Claims.notBefore(before(refuses(breaker)), after(!refuses(breaker)))
  }

  private def breakersListener(): Unit = {
    val marks = new LinkedBlockingQueue[Note]
    val breaker = breakerOf(2).onOpen(marks.add(mark()))
    val failures = List.fill(2)(before(breaker.fail()))
    val heard = take(marks)
    failures.foreach(Claims.precedes(_, heard))
  }

  private def addedListeners(): Unit = {
    val ways = List[(CircuitBreaker, () => Unit) => Any](
      (it, tell) => it.onOpen(tell()),
      (it, tell) => it.onHalfOpen(tell()),
      (it, tell) => it.onClose(tell()),
      (it, tell) => it.onCallBreakerOpen(tell()),
      (it, tell) => it.onCallFailure(_ => tell()),
      (it, tell) => it.onCallSuccess(_ => tell()))
    for (listen <- ways) {
      val (breaker, marks, result) = (breakerOf(1, 1.milli), new LinkedBlockingQueue[Note], Promise[Note]())
      val added = before(listen(breaker, () => marks.add(mark())))
      val unused = before(breaker.onCallTimeout(_ => ()))
      step(breaker.withCircuitBreaker(Future.failed(new IllegalStateException)))
      take(halfOpened)
      val trial = step(breaker.withCircuitBreaker(result.future))
      step(refuses(breaker))
      step(result.completeWith(answered()))
      val heard = take(marks)
      Claims.precedes(added, heard)
      Claims.notBefore(unused, heard)
      Claims.received(step { trial.foreach(marks.add)(system.dispatcher); take(marks) }, 1)
    }
    val (hasty, marks) = (CircuitBreaker(system.scheduler, 2, 1.milli, 1.hour), new LinkedBlockingQueue[Note])
    val added = before(hasty.onCallTimeout(_ => marks.add(mark())))
    step(hasty.withCircuitBreaker(Promise[Unit]().future))
    Claims.precedes(added, take(marks))
    val open = breakerOf(1)
    step(open.fail())
    val addedLate = before(open.onCallBreakerOpen(marks.add(mark())))
    step(refuses(open))
    Claims.precedes(addedLate, take(marks))
  }

  private def stashAtBreaker(): Unit = {
    val (breaker, marks) = (breakerOf(2), new LinkedBlockingQueue[Note])
    val actor = system.spawnAnonymous(Behaviors.withStash[Note](2) { stash =>
      Behaviors.receiveMessage { note =>
        if (note.is("retry")) stash.unstashAll(Behaviors.receiveMessage { _ => marks.add(mark()); Behaviors.same })
        else if (note.is("ping")) { marks.add(note); Behaviors.same }
        else {
          if (breaker.isClosed) breaker.fail() else assert(refuses(breaker))
          stash.stash(note)
          Behaviors.same
        }
      }
    })
    def stashed() = { val job = Note.root("job"); step(actor ! job); step(actor ! Note.root("ping")); take(marks); job }
    val (failed, opening, refused) = (stashed(), before(breaker.fail()), stashed())
    Claims.precedes(failed, after(breaker.isOpen))
    step(actor ! Note.root("retry"))
    List.fill(2)(take(marks)).foreach(Claims.precedes(opening, _))
    List(failed, refused).foreach(Claims.received(_, 1))
  }
}

final class SlowMailbox(settings: ActorSystem.Settings, config: Config) extends MailboxType {
  (1 to 2).foreach(_ => SlowMailbox.gate.await())

  def create(owner: Option[ActorRef], system: Option[ActorSystem]): MessageQueue = UnboundedMailbox().create(owner, system)
}

object SlowMailbox {
  val gate = new CyclicBarrier(2)
}
