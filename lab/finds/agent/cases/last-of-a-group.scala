import org.apache.pekko.stream.scaladsl.{Sink, Source}
import scala.concurrent.duration._

/** The input ends while a full group waits for a slow consumer, with one more element behind it. */
object Main extends Case {
  def play(): Unit = {
    dock()
    Thread.sleep(5000)
    for (i <- 1 to 5; name <- List("counted", "weighed")) run(name, i)
  }

  def run(name: String, i: Int): Unit = {
    val keys = (1 to (if (control) 4 else 5)).map(n => s"$name/$i-$n")
    keys.foreach(expect(_, violated = "uncaused"))
    val paid = Source(keys).mapAsync(1)(capture(_, 5))
    val groups =
      if (name == "counted") paid.groupedWithin(2, 5.seconds) else paid.groupedWeightedWithin(5, 5.seconds)(_ => 2L)
    groups.map(_.foreach(ack => release(ack.k))).mapAsync(1)(_ => lookUp(700)).runWith(Sink.ignore)
    Thread.sleep(100)
  }
}
