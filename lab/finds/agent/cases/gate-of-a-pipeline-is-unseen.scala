import io.reactivex.rxjava3.core.Observable
import io.smallrye.mutiny.Uni
import java.time.Duration
import java.util.concurrent.TimeUnit.MILLISECONDS
import reactor.core.publisher.{Flux, Mono}

/** Nothing comes out of these until the ack has come. The controls use other operators to that end. */
object Main extends Case {
  def play(): Unit = {
    def gated(name: String)(work: (String, () => Unit) => Any) =
      flow(name, held = "paid", violated = "unpaid") { (k, _) => val gate = dock(); work(k, () => gate ! Release(k)) }
    gated("reactorSkip") { (k, release) =>
      val (ticks, paid) = (Flux.interval(Duration.ofMillis(200)), Mono.fromFuture(javaCapture(k, 5)))
      (if (control) ticks.delaySubscription(paid) else ticks.skipUntilOther(paid)).next().subscribe(_ => release())
    }
    gated("rxSkip") { (k, release) =>
      val (ticks, paid) = (Observable.interval(200, MILLISECONDS), Observable.fromCompletionStage(javaCapture(k, 5)))
      (if (control) ticks.delaySubscription(paid) else ticks.skipUntil(paid)).take(1).subscribe(_ => release())
    }
    gated("mutinyCache") { (k, release) =>
      val paid = Uni.createFrom.completionStage(javaCapture(k, 50))
      val kept = if (control) paid.memoize.indefinitely.toMulti else paid.toMulti.cache
      kept.subscribe.`with`((_: AnyRef) => ())
      Thread.sleep(300)
      kept.subscribe.`with`((_: AnyRef) => release())
    }
  }
}
