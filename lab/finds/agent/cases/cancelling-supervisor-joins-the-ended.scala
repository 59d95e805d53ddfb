import cats.effect._
import cats.effect.unsafe.implicits.global
import scala.concurrent.duration._

/** The supervisor's end would cancel a slow capture. CONTROL=1 starts that outside the supervisor. */
object Main extends Case {
  def play(): Unit = {
    IO.sleep(1.millis).unsafeRunSync()
    flow("forgotten", violated = "paid") { (k, _) =>
      val pay = IO.fromFutureCancelable(IO((capture(k, 50), IO.unit)))
      val careless = std.Supervisor[IO](await = false).use { supervisor =>
        (if (control) pay.start else supervisor.supervise(pay)) *> IO.sleep(700.millis)
      }
      (careless *> IO(release(k))).unsafeRunAndForget()
    }
  }
}
