import java.time.Duration
import reactor.core.publisher.{Flux, Mono}

/** A source is paced by zipping it with ticks. The zip ends only because that source has ended, which it does after the ack. */
object Main extends Case {
  def play(): Unit =
    flow("paced", held = "paid", violated = "unpaid") { (k, _) =>
      val gate = dock()
      // The control's source ends after the tick, so that the zip ends on the source's own thread.
      val work = Flux.just(1).concatWith(Mono.fromFuture(javaCapture(k, if (control) 900 else 5)).`then`(Mono.empty[Int]))
      work.zipWith(Flux.interval(Duration.ofMillis(400))).doOnComplete(() => gate ! Release(k)).subscribe()
    }
}
