import cats.effect.IO
import cats.effect.std.Supervisor
import cats.effect.unsafe.implicits.global
import scala.concurrent.duration.FiniteDuration
import zio.{Runtime, Unsafe, ZIO}

/**
 * A background fiber asks for the payment, and then waits for something else. Nobody joins it, and its scope's end
 * interrupts it. Had the answer been slower, the release would have gone out all the same.
 * In the control the fiber ends after the answer, which is forgotten-join-is-hidden.
 */
object Main extends Case {
  def play(): Unit = {
    def zNap(millis: Int) = ZIO.sleep(java.time.Duration.ofMillis(millis))
    def nap(millis: Int) = IO.sleep(FiniteDuration(millis, "ms"))
    def inZio(name: String)(work: ZIO[Any, Throwable, Any] => ZIO[Any, Throwable, Any]) =
      flow(name, held = "unpaid", violated = "paid") { (k, _) =>
        val gate = dock()
        val child = ZIO.fromCompletableFuture(javaCapture(k, 150)) *> zNap(60000).unless(control)
        Unsafe.unsafe(implicit u => Runtime.default.unsafe.fork(work(child) *> ZIO.succeed(gate ! Release(k))))
      }
    def inCats(name: String)(work: (IO[Any], IO[Any]) => IO[Any]) =
      flow(name, held = "unpaid", violated = "paid") { (k, _) =>
        val gate = dock()
        (work(IO.fromCompletableFuture(IO(javaCapture(k, 150))), if (control) IO.unit else nap(60000)) *> IO(gate ! Release(k))).unsafeRunAndForget()
      }
    Unsafe.unsafe(implicit u => Runtime.default.unsafe.run(zNap(1).fork.flatMap(_.join)))
    nap(1).start.unsafeRunSync()

    inZio("zioScope")(child => ZIO.scoped(child.forkScoped *> zNap(900)))
    inZio("zioParent")(child => (child.fork *> zNap(900)).fork.flatMap(_.join))
    inCats("catsCancel")((ask, more) => (ask *> more).start.flatMap(fiber => nap(900) *> fiber.cancel))
    inCats("catsBackground")((ask, more) => (ask *> more).background.surround(nap(900)))
    inCats("catsSupervisor")((ask, more) => Supervisor[IO](await = false).use(_.supervise(ask *> more) *> nap(900)))
  }
}
