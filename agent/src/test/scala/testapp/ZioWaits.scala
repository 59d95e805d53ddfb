package testapp

import java.util.concurrent.{CompletableFuture, LinkedBlockingQueue}
import zio._

final class ZioWaits(shared: Shared) extends FiberWaits[Task[Any]](shared, "zio") {
  private type F = Task[Any]

  def blocking(code: => Any): F = ZIO.attemptBlocking(code)
  def sleep(millis: Int): F = if (millis == 0) ZIO.unit else ZIO.sleep(Duration.fromMillis(millis.toLong))
  def all(steps: F*): F = steps.reduce((one, next) => one.flatMap(_ => next))
  def uncancelable(effect: F): F = effect.uninterruptible
  def onCancel(effect: F, finalizer: F): F = effect.onInterrupt(finalizer.ignore)
  def launch(effect: F): Unit = Unsafe.unsafe(implicit unsafe => Runtime.default.unsafe.fork(effect))

  private def each[A](items: List[A])(act: A => F): F = ZIO.foreachDiscard(items)(act)
  private def forkAll(parts: List[F]) = ZIO.foreach(parts)(_.fork)
  private def until(look: Task[Boolean]): F = all(sleep(1), look.flatMap(if (_) ZIO.unit else until(look)))

  private def forked(name: String)(await: List[Fiber.Runtime[Throwable, Any]] => F) =
    way(name)((parts, meanwhile) => forkAll(parts).flatMap(fibers => meanwhile.flatMap(_ => await(fibers))))

  private def parallel(name: String)(join: List[F] => F) = way(name)((parts, meanwhile) => join(parts :+ meanwhile))

  /** The parts are the children of an effect, which does not join them. */
  private def parent(name: String)(await: F => F) = way(name)((parts, meanwhile) => await(all(forkAll(parts), meanwhile)))

  private def scoped(name: String, make: => UIO[Scope.Closeable])(fork: (F, Scope) => F) = way(name) { (parts, meanwhile) =>
    make.flatMap(scope => all(each(parts)(fork(_, scope)), meanwhile, scope.close(Exit.unit)))
  }

  /** Each part signals when it has ended, and the waiter waits once for each. */
  private def signalled[S](name: String, isFollowed: Boolean, make: => UIO[S])(signal: S => F, await: S => F) =
    way(name, isFollowed) { (parts, meanwhile) =>
      ZIO.foreach(parts)(part => make.tap(it => all(part, signal(it)).forkDaemon)).flatMap(signals => all(meanwhile, each(signals)(await)))
    }

  private def subscribed = Hub.bounded[Int](2).flatMap(hub => Scope.global.extend[Any](hub.subscribe).map(hub -> _))

  val ways: Vector[Way] = Vector(
    forked("join")(each(_)(_.join)),
    forked("await")(each(_)(_.await)),
    forked("interrupt")(each(_)(_.interrupt)),
    forked("poll")(each(_)(fiber => until(fiber.poll.map(_.isDefined)))),
    forked("status")(each(_)(fiber => until(fiber.status.map(_.isDone)))),
    forked("joinAll")(Fiber.joinAll(_)),
    forked("awaitAll")(Fiber.awaitAll(_)),
    forked("interruptAll")(Fiber.interruptAll(_)),
    forked("zipFibers")(fibers => fibers.head.zipWith(fibers.last)((_, _) => ()).join),
    forked("toFuture")(each(_)(_.toFuture.flatMap(future => ZIO.fromFuture(_ => future)))),
    parallel("foreachPar")(ZIO.foreachPar(_)(identity)),
    parallel("foreachParDiscard")(ZIO.foreachParDiscard(_)(identity)),
    way("foreachParN", isFollowed = false)((parts, meanwhile) => ZIO.foreachPar(parts :+ meanwhile)(_.withParallelismUnbounded).withParallelism(2)),
    parallel("zipPar")(_.reduce[F](_.zipWithPar(_)((_, _) => ()))),
    parallel("mergeAllPar")(ZIO.mergeAllPar(_)(0)((sum, _) => sum + 1)),
    parallel("reduceAllPar")(parts => ZIO.reduceAllPar[Any, Any, Throwable, Any](parts.head, parts.tail)((_, _) => ())),
    parallel("validatePar")(ZIO.validatePar(_)(identity).mapError(_.head)),
    parallel("forkAll")(parts => ZIO.forkAll(parts).flatMap(_.join)),
    way("race")((parts, meanwhile) => parts.foldRight(meanwhile)((part, rest) => all(part, ZIO.never).interruptible.race(rest))),
    way("raceAllFails", isFollowed = false) { (parts, meanwhile) =>
      def failing(part: F) = all(part, ZIO.fail(new IllegalStateException))
      failing(meanwhile).raceAll(parts.map(failing)).ignore
    },
    parent("awaitAllChildren")(_.awaitAllChildren),
    parent("interruptAllChildren")(_.interruptAllChildren),
    parent("parentsEnd")(_.fork.flatMap(_.join)),
    parent("grandparentsEnd")(_.zipWithPar(ZIO.unit)((_, _) => ()).fork.flatMap(_.join)),
    scoped("forkIn", Scope.make)(_.forkIn(_)),
    scoped("parallelScope", Scope.parallel)(_.forkIn(_)),
    scoped("innerScope", Scope.make)((part, scope) => scope.fork.flatMap(part.forkIn(_))),
    signalled("finalizer", isFollowed = true, Scope.make)(_.addFinalizer(ZIO.unit), it => all(until(ZIO.succeed(hasFinalizer(it))), it.close(Exit.unit))),
    way("memoize")((parts, meanwhile) => ZIO.foreach(parts)(_.memoize.tap(_.forkDaemon)).flatMap(once => all(meanwhile :: once: _*))),
    signalled("promise", isFollowed = true, Promise.make[Nothing, Int])(_.succeed(1), _.await),
    signalled("promisePoll", isFollowed = true, Promise.make[Nothing, Int])(_.succeed(1), it => until(it.poll.map(_.isDefined))),
    signalled("promiseIsDone", isFollowed = true, Promise.make[Nothing, Int])(_.succeed(1), it => until(it.isDone)),
    signalled("shutdown", isFollowed = true, Queue.bounded[Int](2))(_.shutdown, _.awaitShutdown),
    signalled("take", isFollowed = false, Queue.bounded[Int](2))(_.offer(1), _.take),
    signalled("takeN", isFollowed = false, Queue.unbounded[Int])(_.offer(1), _.takeN(1)),
    signalled("takeAll", isFollowed = false, Queue.sliding[Int](2))(_.offer(1), it => until(it.takeAll.map(_.nonEmpty))),
    signalled("queuePoll", isFollowed = false, Queue.dropping[Int](2))(_.offer(1), it => until(it.poll.map(_.nonEmpty))),
    signalled("hub", isFollowed = false, subscribed)(_._1.publish(1), _._2.take),
    signalled("hubPoll", isFollowed = false, subscribed)(_._1.publish(1), it => until(it._2.poll.map(_.nonEmpty)))).filter(way => way.name != "finalizer" || canCountFinalizers)

  /** These ends would interrupt a child that is still waiting, unless it cannot be interrupted. */
  override def playAll(): Unit = {
    super.playAll()
    def outlive(fiber: Fiber[Throwable, Any]) = untilEnded(ZIO.suspend(fiber.await))
    val ends = List[(String, F => F)](
      "parent" -> (_.fork.flatMap(outlive).fork.flatMap(_.join)),
      "grandparent" -> { child =>
        val forked = new LinkedBlockingQueue[Fiber[Throwable, Any]]
        val parent = all(child.fork.map(forked.add), ZIO.never)
        all(parent.fork, ZIO.attemptBlocking(forked.take()).flatMap(outlive)).fork.flatMap(_.join)
      },
      "scope" -> (child => Scope.make.flatMap(scope => all(child.forkIn(scope).flatMap(outlive), scope.close(Exit.unit)))))
    def promise() = {
      val answer = Unsafe.unsafe(implicit unsafe => Runtime.default.unsafe.run(Promise.make[Nothing, Int]).getOrThrow())
      (answer.await, answer.succeed(1))
    }
    for ((name, end) <- ends) forgetJoin(name, child => end(child.ensuring(ZIO.unit)), () => promise())
    val pairs = List[(String, F => F)]("timeout" -> (_.timeout(Duration.fromSeconds(60))), "joined" -> (_.fork.flatMap(_.join)),
      // On the side's own thread, its parent joins it before it has ended.
      "slowSide" -> (_.zipWithPar(ZIO.attempt(()))((_, _) => ()).onExecutor(Executor.fromJavaExecutor(_.run()))),
      "zipPar" -> (_.zipWithPar(sleep(1))((_, _) => ())), "foreachPar" -> (child => ZIO.foreachPar(List(ZIO.unit, child))(identity)))
    for ((name, end) <- List(ends.head, ends.last); (pair, wrap) <- pairs)
      forgetJoin(s"$name-$pair", wrap.andThen(end), () => promise())
    def fresh = Unsafe.unsafe(implicit unsafe => Runtime.default.unsafe.run(Promise.make[Throwable, Int]).getOrThrow())
    tooLate("succeed")(fresh.succeed(1))
    tooLate("fail")(fresh.fail(new IllegalStateException))
    tooLate("completeWith")(fresh.completeWith(ZIO.succeed(1)))
    val interrupts = List[(String, (F, F) => F)](
      "parent" -> ((child, meanwhile) => all(child.fork, meanwhile).fork.flatMap(_.join)),
      "scope" -> ((child, meanwhile) => Scope.make.flatMap(scope => all(child.forkIn(scope), meanwhile, scope.close(Exit.unit)))),
      "interrupt" -> ((child, meanwhile) => child.fork.flatMap(fiber => all(meanwhile, fiber.interrupt))),
      "race" -> (_.race(_)))
    for ((name, end) <- interrupts) forgetRunning(name, end, () => promise())
    blockedReads(interrupts.head._2, ZIO.never, answer => Unsafe.unsafe(implicit unsafe => Runtime.default.unsafe.run(ZIO.fromCompletableFuture(answer))))
    for ((name, make) <- List("sequential" -> Scope.make, "parallel" -> Scope.parallel); joins <- List(false, true))
      shared.play(s"zio-forgottenJoin-quickChild-$name-$joins") {
        val heard = new Marks(shared)
        val (answer, give) = promise()
        val answered = shared.step { val note = shared.mark(); Unsafe.unsafe(implicit unsafe => Runtime.default.unsafe.run(give)); note }
        val note = ZIO.attempt(heard.add())
        // On its parent's thread, the child ends before the fork returns.
        def fork(scope: Scope) = all(note, answer).forkIn(scope).onExecutor(Executor.fromJavaExecutor(_.run()))
        shared.step(launch(make.flatMap(scope => fork(scope).flatMap(child => all(note, child.join.when(joins), scope.close(Exit.unit), note)))))
        val (childs, forked, closed) = (heard.next(), heard.next(), heard.next())
        Claims.notBefore(childs, forked)
        Claims.before(childs, closed)
        if (joins) Claims.before(answered, closed) else Claims.notBefore(answered, closed)
      }
    shared.play("zio-finalizerOfAClosedScope") {
      val heard = new Marks(shared)
      val scope = Unsafe.unsafe(implicit unsafe => Runtime.default.unsafe.run(Scope.make).getOrThrow())
      val closed = new java.util.concurrent.Semaphore(0)
      shared.step(launch(all(blocking(heard.add()), scope.close(Exit.unit), blocking(closed.release()))))
      closed.acquire()
      shared.step(launch(scope.addFinalizer(ZIO.succeed(heard.add()))))
      Claims.before(heard.next(), heard.next())
    }
    val quickWaits = List[(String, Boolean, CompletableFuture[Int] => F)](
      ("future", false, { answer => val read = shared.step(scala.concurrent.Promise[Int]().success(answer.get()).future); ZIO.fromFuture(_ => read) }),
      ("uninterruptible", true, ZIO.fromCompletableFuture(_).uninterruptible),
      ("blocking", true, answer => blocking(answer.get())))
    for ((name, isSure, await) <- quickWaits) shared.play(s"zio-forgottenJoin-quick-$name") {
      val (heard, answer) = (new Marks(shared), new CompletableFuture[Int])
      val answered = shared.step { val note = shared.mark(); answer.complete(1); note }
      val child = all(ZIO.attempt(shared.mark()), await(answer))
      shared.step(launch(all(ends.head._2(child), blocking(heard.add()))))
      if (isSure) Claims.before(answered, heard.next()) else Claims.notBefore(answered, heard.next())
    }
  }

  /** Older releases lack this method. */
  private def canCountFinalizers = classOf[Scope.Closeable].getMethods.exists(_.getName == "size")
  private def hasFinalizer(scope: Scope.Closeable) = classOf[Scope.Closeable].getMethod("size").invoke(scope) != 0
}
