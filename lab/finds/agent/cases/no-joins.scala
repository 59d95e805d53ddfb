import cats.effect.{ContextShift, IO}
import io.reactivex.rxjava3.core.Single
import io.reactivex.rxjava3.schedulers.Schedulers
import monix.eval.Task
import monix.execution.Scheduler
import zio.ZIO

/** Two pipelines that never join: one sends the ack, and the other sends the release later. */
object Main extends Case {
  def play(): Unit = {
    implicit val scheduler: Scheduler = Scheduler(blockingPool)
    implicit val shift: ContextShift[IO] = IO.contextShift(blockingPool)
    def apart(name: String)(launch: (() => Int) => Any) =
      flow(name, held = "unpaid", violated = "paid") { (k, _) =>
        val target = dock()
        launch(() => { target ! Ack(k); 1 })
        launch(() => { Thread.sleep(15); target ! Release(k); 1 })
      }
    apart("rx3")(work => Single.just(1).subscribeOn(Schedulers.newThread).map[Int](_ => work()).subscribe())
    apart("rx1")(work => rx.Single.just(1).subscribeOn(rx.schedulers.Schedulers.newThread).map[Int](_ => work()).subscribe())
    apart("monix")(work => Task.evalAsync(1).asyncBoundary.map(_ => work()).runAsyncAndForget)
    apart("cats")(work => IO.shift.flatMap(_ => IO.shift).map(_ => work()).unsafeRunAsyncAndForget())
    val runtime = zio.Runtime.default.withExecutor(zio.internal.Executor.fromExecutionContext(2048)(blockingPool))
    apart("zio")(work => runtime.unsafeRunAsync_(ZIO.yieldNow *> ZIO(work())))
  }
}
