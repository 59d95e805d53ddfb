import cats.effect.{ContextShift, IO, Timer}
import cats.effect.concurrent.Deferred
import cats.syntax.all._
import io.reactivex.rxjava3.core.Single
import io.reactivex.rxjava3.schedulers.Schedulers
import monix.eval.Task
import monix.execution.Scheduler
import monix.reactive.Observable
import zio.ZIO

/** The first of two sources sends the ack, and their join sends the release. */
object Main extends Case {
  def play(): Unit = {
    implicit val scheduler: Scheduler = Scheduler(blockingPool)
    implicit val shift: ContextShift[IO] = IO.contextShift(blockingPool)
    val runtime = zio.Runtime.default
    def nap(): Int = { Thread.sleep(15); 1 }
    val unreleased = new java.util.concurrent.Phaser(1)
    def joined(name: String)(make: (() => Int, () => Int) => Any) = {
      unreleased.bulkRegister(10)
      flow(name, held = "paid", violated = "unpaid") { (k, _) =>
        val target = dock()
        make(() => { target ! Ack(k); 1 }, () => { target ! Release(k); unreleased.arrive(); 1 })
      }
    }
    def single(work: () => Int) = Single.fromCallable[Int](() => work()).subscribeOn(Schedulers.io)
    def oldSingle(work: () => Int) = rx.Single.fromCallable[Int](() => work()).subscribeOn(rx.schedulers.Schedulers.io)
    def task(work: () => Int) = Task.evalAsync(work())
    def io(work: () => Int) = IO.shift *> IO(work())

    joined("rx3")((ack, release) => Single.zip[Int, Int, Int](single(ack), single(nap _), (_: Int, _: Int) => release()).subscribe())
    joined("rx1")((ack, release) => rx.Single.zip[Int, Int, Int](oldSingle(ack), oldSingle(nap _), (_: Int, _: Int) => release()).subscribe())
    joined("rx1Blocking")((ack, release) => { oldSingle(ack).toBlocking.value(); release() })
    joined("monixParZip")((ack, release) => Task.parZip2(task(ack), task(nap _)).map(_ => release()).runAsyncAndForget)
    joined("monixGather")((ack, release) => Task.parSequenceUnordered(List(task(ack), task(nap _))).map(_ => release()).runAsyncAndForget)
    joined("monixFiber")((ack, release) => task(ack).start.flatMap(task(nap _) >> _.join).map(_ => release()).runAsyncAndForget)
    joined("monixZip")((ack, release) => Observable.fromTask(task(ack)).zip(Observable.fromTask(task(nap _))).foreach(_ => release()))
    joined("monixBlocking")((ack, release) => { task(ack).runSyncUnsafe(); release() })
    joined("catsPar")((ack, release) => (io(ack), io(nap _)).parTupled.map(_ => release()).unsafeRunAsyncAndForget())
    joined("catsFiber")((ack, release) => io(ack).start.flatMap(io(nap _) *> _.join).map(_ => release()).unsafeRunAsyncAndForget())
    joined("catsDeferred")((ack, release) =>
      Deferred[IO, Int].flatMap(done => io(ack).flatMap(done.complete).start *> io(nap _) *> done.get).map(_ => release()).unsafeRunAsyncAndForget())
    joined("catsBlocking")((ack, release) => { io(ack).unsafeRunSync(); release() })
    joined("zioPar")((ack, release) => runtime.unsafeRunAsync_(ZIO(ack()).zipPar(ZIO(nap())).map(_ => release())))
    joined("zioAll")((ack, release) => runtime.unsafeRunAsync_(ZIO.foreachPar(List(ack, nap _))(work => ZIO(work())).map(_ => release())))
    joined("zioFiber")((ack, release) => runtime.unsafeRunAsync_(ZIO(ack()).fork.flatMap(ZIO(nap()) *> _.join).map(_ => release())))
    joined("zioBlocking")((ack, release) => { runtime.unsafeRun(ZIO.yieldNow *> ZIO(ack())); release() })
    // The coroutine is running when the result comes, so it does not suspend.
    joined("coroutine") { (ack, release) =>
      import kotlinx.coroutines._
      val result = CompletableDeferredKt.CompletableDeferred[Int](null: Job)
      blockingPool.execute { () => nap(); result.complete(ack()) }
      val body: kotlin.jvm.functions.Function2[CoroutineScope, kotlin.coroutines.Continuation[_ >: kotlin.Unit], AnyRef] =
        (_, _) => { while (!result.isCompleted) nap(); result.getCompleted; release(); kotlin.Unit.INSTANCE }
      BuildersKt.launch(GlobalScope.INSTANCE, Dispatchers.getDefault, CoroutineStart.DEFAULT, body)
    }
    // On busy cores ZIO takes longer to start than the program would stay.
    unreleased.awaitAdvanceInterruptibly(unreleased.arrive(), 60, java.util.concurrent.TimeUnit.SECONDS)
  }
}
