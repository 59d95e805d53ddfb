package testapp

import scala.concurrent.Future
import zio.{Duration, Hub, Promise, Queue, Runtime, Scope, Task, Unsafe, ZIO}

final class ZioScenes(shared: Shared) extends FiberScenes[Task[Any]](shared, "zio") {
  private type F = Task[Any]

  private def run[T](effect: Task[T]): T = Unsafe.unsafe(implicit unsafe => Runtime.default.unsafe.run(effect).getOrThrow())

  def delay(code: => Any): F = ZIO.attempt(code)
  def sleep(millis: Int): F = if (millis == 0) ZIO.unit else ZIO.sleep(Duration.fromMillis(millis.toLong))
  def all(steps: F*): F = steps.reduce((one, next) => one.flatMap(_ => next))
  def launch(effect: F): Unit = Unsafe.unsafe(implicit unsafe => Runtime.default.unsafe.fork(all(ZIO.yieldNow, effect)))
  def runAndWait(effect: F): Unit = run(effect)
  def toFuture(effect: F): Future[Any] = Unsafe.unsafe(implicit unsafe => Runtime.default.unsafe.runToFuture(effect))
  def fromFuture(future: => Future[Any]): F = ZIO.fromFuture(_ => future)
  def forkJoin(child: F, meanwhile: F): F = child.fork.flatMap(fiber => all(meanwhile, fiber.join))
  def forkCancel(child: F, meanwhile: F): F = child.fork.flatMap(fiber => all(meanwhile, fiber.interrupt))
  def onCancel(effect: F, finalizer: F): F = effect.onInterrupt(finalizer.orDie)
  def race(one: F, other: F): F = one.race(other)

  def promises = List("promise" -> { () =>
    val promise = run(Promise.make[Nothing, Int])
    (promise.succeed(1), promise.await)
  })

  def queues = List(
    "queue" -> { () =>
      val queue = run(Queue.bounded[Int](4))
      (queue.offer(1), queue.take)
    },
    "hub" -> { () =>
      val hub = run(Hub.bounded[Int](4))
      (hub.publish(1), run(Scope.global.extend[Any](hub.subscribe)).takeAll)
    })

  def hops = List[(String, F => F)](
    "yield" -> (all(ZIO.yieldNow, _)),
    "sleep" -> (all(sleep(1), _)),
    "blocking" -> (ZIO.blocking(_)),
    "onDispatcher" -> (_.onExecutionContext(shared.system.dispatcher)),
    "timeout" -> (_.timeout(Duration.fromSeconds(60))))

  def joins = List[(String, List[F] => F)](
    "foreachPar" -> (ZIO.foreachPar(_)(identity)),
    "collectAllParDiscard" -> (ZIO.collectAllParDiscard(_)),
    "zipPar" -> (_.reduce[F](_.zipWithPar(_)((_, _) => ()))),
    "foreachParN" -> (ZIO.foreachPar(_)(identity).withParallelism(2)))
}
