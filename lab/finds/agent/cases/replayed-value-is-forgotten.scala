import io.reactivex.rxjava3.subjects.BehaviorSubject
import reactor.core.publisher.Sinks

/**
 * A step subscribes to a subject that has the ack already, is called with it at once, and releases because of that.
 * The control releases inside the callback.
 */
object Main extends Case {
  def play(): Unit = {
    def replayed(name: String)(make: () => (Ack => Any, (Ack => Unit) => Any)) = {
      val (give, subscribe) = make(); give(Ack("warm-up")); subscribe(_ => ())
      flow(name, held = "paid", violated = "unpaid") { (k, _) =>
        val (gate, (give, subscribe)) = (dock(), make())
        capture(k, 50).foreach(give)
        Thread.sleep(400)
        var isPaid = false
        subscribe(_ => if (control) gate ! Release(k) else isPaid = true)
        if (isPaid) gate ! Release(k)
      }
    }
    replayed("behaviorSubject") { () => val it = BehaviorSubject.create[Ack]; (it.onNext(_), use => it.subscribe((ack: Ack) => use(ack))) }
    replayed("replaySink") { () => val it = Sinks.many.replay.latest[Ack](); (it.tryEmitNext(_), use => it.asFlux.subscribe(use(_))) }
  }
}
