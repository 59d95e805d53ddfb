import cats.effect.IO
import cats.effect.std.{Dispatcher, Supervisor}
import cats.effect.unsafe.implicits.global
import scala.concurrent.duration.FiniteDuration

/** A dispatcher's end would have cancelled a slower ask, so the release races with the answer. The control has a supervisor. */
object Main extends Case {
  def play(): Unit = {
    def nap(millis: Int) = IO.sleep(FiniteDuration(millis, "ms"))
    nap(1).start.unsafeRunSync()
    flow("dispatcher", held = "unpaid", violated = "paid") { (k, _) =>
      val (gate, ask) = (dock(), IO.fromCompletableFuture(IO(javaCapture(k, 150))))
      val work =
        if (control) Supervisor[IO](await = false).use(_.supervise(ask) *> nap(900))
        else Dispatcher.sequential[IO](await = false).use(it => IO(it.unsafeRunAndForget(ask)) *> nap(900))
      (work *> IO(gate ! Release(k))).unsafeRunAndForget()
    }
  }
}
