import cats.effect.{IO, Resource}
import cats.effect.std._
import cats.effect.unsafe.implicits.global
import cats.syntax.all._
import scala.concurrent._
import scala.concurrent.duration._
object Main extends Case {
  def play(): Unit = {
    IO.unit.unsafeRunSync()
    def both(name: String, correct: Boolean)(make: (IO[Unit], IO[Unit]) => IO[Any]) =
      flow(name, held = if (correct) "paid" else "unpaid", violated = if (correct) "unpaid" else "paid") { (k, _) =>
        val target = dock()
        make(IO(target ! Ack(k)), IO(target ! Release(k))).unsafeRunAndForget()
      }
    val nap = IO.sleep(15.millis)
    both("latchEarly", true)((ack, rel) => CountDownLatch[IO](1).flatMap(l => (nap >> ack >> l.release).start >> l.await >> rel))
    both("latchLate", true)((ack, rel) => CountDownLatch[IO](1).flatMap(l => (ack >> l.release).start >> nap >> l.await >> rel))
    both("memoize", true)((ack, rel) => ack.memoize.flatMap(once => once.start >> nap >> once >> rel))
    both("background", true)((ack, rel) => ack.background.use(outcome => nap >> outcome >> rel))
    both("supervisor", true)((ack, rel) => Supervisor[IO].use(_.supervise(ack).flatMap(nap >> _.join >> rel)))
    both("resourceBoth", true)((ack, rel) => Resource.both(Resource.eval(ack), Resource.eval(nap)).use(_ => rel))
    both("racePair", true)((ack, rel) => IO.racePair(ack, nap).flatMap(_ => rel))
    both("failure", true)((ack, rel) => (nap, ack >> IO.raiseError(new Exception)).parTupled.attempt >> rel)
    both("timeoutTo", true)((ack, rel) => (ack >> IO.never).timeoutTo(15.millis, rel))
    both("async", true)((ack, rel) => IO.async_[Unit](done => blockingPool.execute { () => ack.unsafeRunSync(); done(Right(())) }) >> rel)
    both("completable", true)((ack, rel) => IO.fromCompletableFuture(IO(ack.unsafeToCompletableFuture())) >> rel)
    both("inBlocking", true)((ack, rel) => IO.blocking(ack.unsafeRunSync()) >> rel)
    both("longRun", true)((ack, rel) => ack >> IO.blocking(Thread.sleep(1200)) >> rel)
    both("barrier", true)((ack, rel) => CyclicBarrier[IO](2).flatMap(b => (ack >> b.await).start >> nap >> b.await >> rel))
    both("unjoined", false)((ack, rel) => ack.start >> nap >> rel)
    both("parallel", false)((ack, rel) => (ack, nap >> rel).parTupled)
    both("lostRace", false)((ack, rel) => IO.racePair(nap >> ack, IO.unit) >> nap >> nap >> rel)
  }
}
