package testapp

import cats.effect.{Deferred, IO}
import cats.effect.std.{CountDownLatch, CyclicBarrier, Dequeue, Dispatcher, Queue}
import cats.effect.unsafe.implicits.global
import cats.syntax.all._
import scala.concurrent.Future
import scala.concurrent.duration._

final class CatsScenes(shared: Shared) extends FiberScenes[IO[Any]](shared, "cats") {
  private type F = IO[Any]

  def delay(code: => Any): F = IO(code)
  def sleep(millis: Int): F = if (millis == 0) IO.unit else IO.sleep(millis.millis: FiniteDuration)
  def all(steps: F*): F = steps.reduce((one, next) => one.flatMap(_ => next))
  def launch(effect: F): Unit = effect.unsafeRunAndForget()
  def runAndWait(effect: F): Unit = effect.unsafeRunSync()
  def toFuture(effect: F): Future[Any] = effect.unsafeToFuture()
  def fromFuture(future: => Future[Any]): F = IO.fromFuture(IO(future))
  def forkJoin(child: F, meanwhile: F): F = child.start.flatMap(fiber => meanwhile.flatMap(_ => fiber.join))
  def forkCancel(child: F, meanwhile: F): F = child.start.flatMap(fiber => meanwhile.flatMap(_ => fiber.cancel))
  def onCancel(effect: F, finalizer: F): F = effect.onCancel(finalizer.void)
  def race(one: F, other: F): F = IO.race(one, other)

  private def ends(promise: Deferred[IO, Int]): (F, F) = (promise.complete(1), promise.get)
  def promises = List("deferred" -> (() => ends(IO.deferred[Int].unsafeRunSync())), "anyDeferred" -> (() => ends(Deferred.unsafe[IO, Int])))

  private def ends(queue: Queue[IO, Int]): (F, F) = (queue.offer(1), queue.take)
  def queues = List(
    "bounded" -> (() => ends(Queue.bounded[IO, Int](4).unsafeRunSync())),
    "latch" -> { () => val latch = CountDownLatch[IO](1).unsafeRunSync(); (latch.release, latch.await) },
    "barrier" -> { () => val barrier = CyclicBarrier[IO](2).unsafeRunSync(); (barrier.await, barrier.await) },
    "dropping" -> (() => ends(Queue.dropping[IO, Int](4).unsafeRunSync())),
    "dequeue" -> (() => ends(Dequeue.unbounded[IO, Int].unsafeRunSync())),
    "unbounded" -> (() => ends(Queue.unbounded[IO, Int].unsafeRunSync())))

  def hops = List[(String, F => F)](
    "cede" -> (all(IO.cede, _)),
    "sleep" -> (all(sleep(1), _)),
    "blocking" -> (all(IO.blocking(()), _)),
    "interruptible" -> (all(IO.interruptible(()), _)),
    "evalOn" -> (_.evalOn(shared.system.dispatcher)),
    "timeout" -> (_.timeout(1.minute)))

  def joins = List[(String, List[F] => F)](
    "parSequence" -> (_.parSequence),
    "both" -> (_.reduce[F](IO.both(_, _))),
    "parSequenceN" -> (IO.parSequenceN(2)(_)))

  override def playAll(): Unit = {
    super.playAll()
    scene("memoize") {
      val once = shared.withNoPast(note.memoize.unsafeRunSync())
      val first = launched(once)
      Thread.sleep(30)
      Claims.before(first, launched(all(once, note)))
    }
    val isFollowed = scala.util.Try(Class.forName("cats.effect.std.Dispatcher$RegState")).isSuccess
    for ((name, resource) <- List("parallel" -> Dispatcher.parallel[IO], "sequential" -> Dispatcher.sequential[IO])) scene(s"dispatcher-$name") {
      val dispatcher = shared.withNoPast(resource.allocated.unsafeRunSync()._1)
      val asked = List.fill(2)(shared.request(dispatcher.unsafeRunAndForget(note)) -> heard.next())
      if (isFollowed) {
        asked.foreach { case (request, sent) => Claims.causes(request, sent) }
        if (name == "parallel") Claims.notBefore(asked.head._2, asked.last._2) else Claims.precedes(asked.head._2, asked.last._2)
        Claims.doesNotCause(asked.head._1, asked.last._2)
      } else asked.foreach(flow => Claims.hasKnownPast(flow._2, false))
    }
  }
}
