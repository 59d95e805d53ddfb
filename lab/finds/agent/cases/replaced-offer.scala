import org.apache.pekko.stream.OverflowStrategy
import org.apache.pekko.stream.scaladsl._
import scala.concurrent.duration._

object Main extends Case {
  def play(): Unit =
    for ((name, strategy) <- List("head" -> OverflowStrategy.dropHead, "all" -> OverflowStrategy.dropBuffer))
      flow(name, held = "paid-cause", violated = "not-caused") { (k, _) =>
        val queue = Source
          .queue[String](if (control) 1 else 0, strategy)
          .initialDelay(1500.millis)
          .to(Sink.foreach(release))
          .run()
        capture("dropped", 100).foreach(ack => queue.offer(ack.k))
        capture(k, 500).foreach(ack => queue.offer(ack.k))
      }
}
