import reactor.core.publisher.Mono
import reactor.core.scheduler.Schedulers

/** The application asks Reactor for a scheduler with one thread, and gives it the ack and then the release. */
object Main extends Case {
  def play(): Unit =
    for ((name, scheduler) <- List(
        "boundedElastic" -> (if (control) Schedulers.newSingle("db") else Schedulers.newBoundedElastic(1, 1000, "db")),
        "parallel" -> (if (control) Schedulers.newSingle("io") else Schedulers.newParallel("io", 1))))
      flow(name, held = "paid") { (k, _) =>
        val (archive, gate) = (dock(), dock())
        Mono.fromRunnable(() => archive ! Ack(k)).subscribeOn(scheduler).subscribe()
        Mono.fromRunnable(() => gate ! Release(k)).subscribeOn(scheduler).subscribe()
      }
}
