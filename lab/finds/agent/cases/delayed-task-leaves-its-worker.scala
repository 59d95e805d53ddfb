import io.reactivex.rxjava3.schedulers.Schedulers
import java.util.concurrent.TimeUnit.MILLISECONDS

/** One worker of RxJava gets the ack at once, and the release with a delay. */
object Main extends Case {
  def play(): Unit = flow("computation", held = "paid") { (k, _) =>
    val (archive, gate) = (dock(), dock())
    val worker = Schedulers.computation().createWorker()
    worker.schedule(() => archive ! Ack(k))
    if (control) worker.schedule(() => gate ! Release(k)) else worker.schedule(() => gate ! Release(k), 50, MILLISECONDS)
  }
}
