/** A fiber forks the capture and never joins it. Its end would cancel a slow capture, and the release would go out unpaid. */
object Zio {
  import Main.{capture, control, dispatcher, flow, release}
  import zio._

  def play(): Unit = {
    def launch(work: Task[Any]) = Unsafe.unsafe(implicit unsafe => Runtime.default.unsafe.runToFuture(work))
    def pay(k: String, millis: Int = 0) = ZIO.fromFuture(_ => capture(k, millis))
    def careless(k: String) = (if (control) pay(k).forkDaemon else pay(k).fork) *> ZIO.sleep(500.millis)
    Unsafe.unsafe(implicit unsafe => Runtime.default.unsafe.run(ZIO.sleep(1.millis)))

    flow("runToFuture", violated = "paid")((k, _) => launch(careless(k)).foreach(_ => release(k)))
    flow("timeout", violated = "paid")((k, _) => launch(careless(k).timeout(9.seconds) *> ZIO.succeed(release(k))))
    flow("zipPar", violated = "paid")((k, _) => launch(careless(k).zipPar(ZIO.unit) *> ZIO.succeed(release(k))))
    flow("forkScoped", violated = "paid") { (k, _) =>
      // A child that ends before its fork has returned is quick-child-of-a-scope-is-joined.
      val forked = if (control) pay(k, 100).forkDaemon else pay(k, 100).forkScoped
      launch(ZIO.scoped(forked *> ZIO.sleep(500.millis)) *> ZIO.succeed(release(k)))
    }
  }
}

object Cats {
  import Main.{capture, control, flow, release}
  import cats.effect._
  import cats.effect.unsafe.implicits.global
  import scala.concurrent.duration._

  def play(): Unit = {
    IO.sleep(1.millis).unsafeRunSync()
    // This wait cannot be cancelled, so the supervisor's end comes after the answer, however late that is.
    val (held, violated) = if (control) ("", "paid") else ("paid", "")
    for (millis <- List(0, 900)) flow(s"Supervisor-$millis", held, violated) { (k, _) =>
      val pay = IO.fromFuture(IO(capture(k, millis)))
      val careless = std.Supervisor[IO](await = false).use { supervisor =>
        (if (control) pay.start else supervisor.supervise(pay)) *> IO.sleep(500.millis)
      }
      (careless *> IO(release(k))).unsafeRunAndForget()
    }
  }
}

object Main extends Case {
  def play(): Unit = { system; Zio.play(); Cats.play() }
}
