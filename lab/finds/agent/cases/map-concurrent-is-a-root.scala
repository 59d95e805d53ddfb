import java.util.stream.{Gatherers, Stream}

/** A step sends the ack, and then releases inside `mapConcurrent` (JDK 24 and later). The control uses a parallel stream. */
object Main extends Case {
  def play(): Unit =
    flow("mapConcurrent", held = "paid", violated = "unpaid") { (k, _) =>
      val gate = dock()
      dock() ! Ack(k)
      if (control) Stream.of(k, "").parallel.forEach(it => if (it.nonEmpty) gate ! Release(it))
      else Stream.of(k).gather(Gatherers.mapConcurrent[String, String](4, it => { gate ! Release(it); it })).toList
    }
}
