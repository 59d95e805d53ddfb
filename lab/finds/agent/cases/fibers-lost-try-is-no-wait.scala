import cats.effect.{Deferred, IO}
import cats.effect.unsafe.implicits.global
import scala.concurrent.duration.FiniteDuration
import zio.{Promise, Runtime, Unsafe, ZIO}

/** Each release goes out only because a fiber that sent the ack has completed a promise, or has failed, before. */
object Main extends Case {
  def play(): Unit = {
    def zNap = ZIO.sleep(java.time.Duration.ofMillis(600))
    def inZio(name: String)(work: (zio.UIO[Unit], zio.UIO[Unit]) => ZIO[Any, Any, Any]) =
      flow(name, held = "paid", violated = "unpaid") { (k, _) =>
        val (ledger, gate) = (dock(), dock())
        Unsafe.unsafe(implicit u => Runtime.default.unsafe.fork(work(ZIO.succeed(ledger ! Ack(k)), ZIO.succeed(gate ! Release(k)))))
      }
    Unsafe.unsafe(implicit u => Runtime.default.unsafe.run(zNap.fork.flatMap(_.join)))
    IO.cede.unsafeRunSync()

    inZio("zioPromise")((ack, release) =>
      Promise.make[Nothing, Unit].flatMap(paid =>
        ack.intoPromise(paid).forkDaemon *> zNap *> release.whenZIO(if (control) paid.isDone else paid.succeed(()).negate)))
    // It fails only when every one has failed. The control races two with `race`.
    inZio("zioRaceAll") { (ack, release) =>
      val (first, second) = (ack *> ZIO.fail("refused"), zNap *> ZIO.fail("down"))
      (if (control) first.race(second) else first.raceAll(List(second))).catchAll(_ => release)
    }
    flow("catsDeferred", held = "paid", violated = "unpaid") { (k, _) =>
      val (ledger, gate) = (dock(), dock())
      Deferred[IO, Unit].flatMap { paid =>
        val hasLost = if (control) paid.tryGet.map(_.isDefined) else paid.complete(()).map(!_)
        IO(ledger ! Ack(k)).flatMap(paid.complete).start *> IO.sleep(FiniteDuration(600, "ms")) *> hasLost.map(if (_) gate ! Release(k))
      }.unsafeRunAndForget()
    }
  }
}
