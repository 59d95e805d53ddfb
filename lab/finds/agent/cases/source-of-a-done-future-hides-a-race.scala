import org.apache.pekko.stream.scaladsl.{Sink, Source}

/** A step streams the answer away, and releases without waiting for the stream. In the control the answer is slow. */
object Main extends Case {
  def play(): Unit = {
    Source.single(1).runWith(Sink.ignore)
    def hasty(name: String)(source: (String, Int) => () => Source[Any, _]) =
      flow(name, held = "unpaid", violated = "paid") { (k, _) =>
        val (gate, make) = (dock(), source(k, if (control) 900 else 0))
        Thread.sleep(200)
        make().runWith(Sink.ignore)
        gate ! Release(k)
      }
    hasty("future") { (k, millis) => val paid = capture(k, millis); () => Source.future(paid) }
    hasty("completionStage") { (k, millis) => val paid = javaCapture(k, millis); () => Source.completionStage(paid) }
  }
}
