package testapp

import cats.effect.std._
import cats.effect.unsafe.implicits.global
import cats.effect.{Deferred, FiberIO, IO}
import cats.syntax.all._
import scala.concurrent.duration.DurationInt

final class CatsWaits(shared: Shared) extends FiberWaits[IO[Any]](shared, "cats") {
  private type F = IO[Any]

  def blocking(code: => Any): F = IO.blocking(code)
  def sleep(millis: Int): F = if (millis == 0) IO.unit else IO.sleep(millis.millis: scala.concurrent.duration.FiniteDuration)
  def all(steps: F*): F = steps.reduce((one, next) => one.flatMap(_ => next))
  def uncancelable(effect: F): F = effect.uncancelable
  def onCancel(effect: F, finalizer: F): F = effect.onCancel(finalizer.void)
  def launch(effect: F): Unit = effect.unsafeRunAndForget()

  private def forked(name: String)(await: FiberIO[Any] => F) =
    way(name)((parts, meanwhile) => parts.traverse(_.start).flatMap(fibers => all(meanwhile :: fibers.map(fiber => IO.defer(await(fiber))): _*)))

  private def parallel(name: String)(join: List[F] => F) = way(name)((parts, meanwhile) => join(parts :+ meanwhile))

  /** Each part signals when it has ended, and the waiter waits once for each. */
  private def signalled[S](name: String, isFollowed: Boolean, make: => IO[S])(signal: S => F, await: S => F) =
    way(name, isFollowed) { (parts, meanwhile) =>
      parts.traverse(part => make.flatTap(it => all(part, signal(it)).start)).flatMap(signals => all(meanwhile :: signals.map(await): _*))
    }

  private def counted[S](name: String, make: Int => IO[S])(signal: S => F, await: S => F) =
    way(name, isFollowed = false) { (parts, meanwhile) =>
      make(parts.size).flatMap(count => all(parts.traverse(all(_, signal(count)).start), meanwhile, await(count)))
    }

  private def polled(look: IO[Option[Any]]): F = all(sleep(1), look.flatMap(found => if (found.isEmpty) polled(look) else IO.unit))

  private def queue(name: String, make: => IO[Queue[IO, Int]]) = List(
    signalled(name, isFollowed = false, make)(_.offer(1), _.take),
    signalled(s"$name-tryTake", isFollowed = false, make)(_.offer(1), it => polled(it.tryTake)))

  val ways: Vector[Way] = Vector(
    forked("join")(_.join),
    forked("joinWithNever")(_.joinWithNever),
    forked("cancel")(_.cancel),
    forked("cancelByAnother")(fiber => IO.defer(IO(fiber.cancel).start.flatMap(_.joinWithNever)).flatten),
    parallel("parSequence")(_.parSequence),
    parallel("parSequence_")(_.parSequence_),
    parallel("parSequenceN")(IO.parSequenceN(3)(_)),
    parallel("both")(_.reduce[F](IO.both(_, _))),
    parallel("bothOutcome")(_.reduce[F](_.bothOutcome(_))),
    way("race")((parts, meanwhile) => parts.foldRight(meanwhile)((part, rest) => IO.race(all(part, IO.never), rest))),
    way("background")((parts, meanwhile) => parts.traverse(_.background).use(_ => meanwhile)),
    way("memoize")((parts, meanwhile) => parts.traverse(_.memoize.flatTap(_.start)).flatMap(once => all(meanwhile :: once: _*))),
    way("supervisor")((parts, meanwhile) => Supervisor[IO](await = true).use(it => all(parts.traverse(it.supervise), meanwhile))),
    way("supervisorCancels")((parts, meanwhile) => Supervisor[IO](await = false).use(it => all(parts.traverse(it.supervise), meanwhile))),
    way("dispatcher", isFollowed = false)((parts, meanwhile) => Dispatcher.parallel[IO](await = true).use(it => all(IO(parts.foreach(it.unsafeRunAndForget)), meanwhile))),
    signalled("deferred", isFollowed = true, IO.deferred[Int])(_.complete(1), it => IO.defer(it.get)),
    signalled("anyDeferred", isFollowed = true, IO(Deferred.unsafe[IO, Int]))(_.complete(1), _.get),
    signalled("tryGet", isFollowed = true, IO.deferred[Int])(_.complete(1), it => polled(it.tryGet)),
    counted("latch", CountDownLatch[IO](_))(_.release, _.await),
    counted("barrier", parts => CyclicBarrier[IO](parts + 1))(_.await, _.await),
    signalled("pqueue", isFollowed = false, PQueue.unbounded[IO, Int])(_.offer(1), _.take),
    signalled("pqueue-tryTake", isFollowed = false, PQueue.unbounded[IO, Int])(_.offer(1), it => polled(it.tryTake)),
    signalled("takeBack", isFollowed = false, Dequeue.unbounded[IO, Int])(_.offerFront(1), _.takeBack),
    signalled("tryTakeN", isFollowed = false, Queue.bounded[IO, Int](4))(_.offer(1), it => polled(it.tryTakeN(None).map(_.headOption)))) ++
    queue("queueOf1", Queue.bounded[IO, Int](1)) ++
    queue("queueOf4", Queue.bounded[IO, Int](4)) ++
    queue("unbounded", Queue.unbounded[IO, Int]) ++
    queue("synchronous", Queue.synchronous[IO, Int]) ++
    queue("circular", Queue.circularBuffer[IO, Int](2)) ++
    queue("dropping", Queue.dropping[IO, Int](2)) ++
    queue("dequeue", Dequeue.unbounded[IO, Int].widen[Queue[IO, Int]])

  override def playAll(): Unit = {
    super.playAll()
    def outlive(fiber: FiberIO[Any]) = untilEnded(IO.defer(fiber.join))
    val ends = List[(String, F => F)](
      "supervisor" -> (child => Supervisor[IO](await = false).use(it => it.supervise(child).flatMap(outlive))),
      "failedSupervisor" -> (child =>
        Supervisor[IO](await = true).use(it => all(it.supervise(child).flatMap(outlive), IO.raiseError(new IllegalStateException))).attempt),
      "background" -> (child => child.background.use(untilEnded)),
      "cancel" -> (child => child.start.flatMap(fiber => all(outlive(fiber), IO.defer(fiber.cancel)))))
    val promises = List[(String, () => (F, F))](
      "deferred" -> { () => val it = Deferred.unsafe[IO, Int]; (it.get, it.complete(1)) },
      "future" -> { () => val it = scala.concurrent.Promise[Int](); (IO.fromFutureCancelable(IO((it.future, IO.unit))), IO(it.success(1))) })
    val joins = List[(String, F => F)](
      "awaitingSupervisor" -> (child => Supervisor[IO](await = true).use(it => it.supervise(child).flatMap(outlive))),
      "joinedBackground" -> (child => child.background.use(outcome => all(untilEnded(outcome), outcome))),
      "cancelAndJoin" -> (child => child.start.flatMap(fiber => all(outlive(fiber), fiber.cancel, IO.defer(fiber.join)))))
    for ((name, end) <- ends ++ joins; (kind, promise) <- promises) forgetJoin(s"$name-$kind", end, promise, joins.exists(_._1 == name))
    val pairs = List[(String, F => F)]("timeout" -> (_.timeout(1.minute)), "both" -> (IO.both(_, sleep(1))), "par" -> (List(IO.unit, _, IO.unit).parSequence))
    for ((name, end) <- ends.filter(end => Set("supervisor", "background")(end._1)); (pair, wrap) <- pairs)
      forgetJoin(s"$name-$pair", wrap.andThen(end), promises.head._2)
    tooLate("deferred")(shared.withNoPast(IO.deferred[Int].unsafeRunSync()).complete(1))
    tooLate("anyDeferred")(Deferred.unsafe[IO, Int].complete(1))
    val cancels = List[(String, (F, F) => F)](
      "cancel" -> ((child, meanwhile) => child.start.flatMap(fiber => all(meanwhile, fiber.cancel))),
      "background" -> ((child, meanwhile) => child.background.surround(meanwhile)),
      "supervisor" -> ((child, meanwhile) => Supervisor[IO](await = false).use(it => all(it.supervise(child), meanwhile))),
      "race" -> (IO.race(_, _)))
    for ((name, end) <- cancels) forgetRunning(name, end, promises.head._2)
    blockedReads(cancels.head._2, IO.never, answer => IO.fromCompletableFuture(IO(answer)).unsafeRunSync())
    shared.play("cats-cancelThatIsNeverRun") {
      val heard = new Marks(shared)
      val child = shared.step(IO(heard.add()).start.unsafeRunSync())
      val sent = heard.next()
      shared.withNoPast(child.join.unsafeRunSync())
      Claims.notBefore(sent, shared.step { val unused = child.cancel; shared.mark() })
    }
  }
}
