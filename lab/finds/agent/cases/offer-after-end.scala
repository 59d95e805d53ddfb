import org.apache.pekko.pattern.after
import org.apache.pekko.stream.OverflowStrategy
import org.apache.pekko.stream.scaladsl._
import scala.concurrent.duration._

/** The Ack ends a stream. The application learns of that from the stream itself, and releases. In the control it asks first. */
object Main extends Case {
  private def until[M](k: String, source: Source[Int, M]) =
    source.merge(Source.future(capture(k, 100)).map(_ => -1)).takeWhile(_ >= 0).to(Sink.ignore).run()

  def play(): Unit = {
    flow("queue", held = "paid") { (k, _) =>
      val queue = until(k, Source.queue[Int](2, OverflowStrategy.backpressure))
      (if (control) queue.watchCompletion() else after(600.millis)(queue.offer(1))).onComplete(end => if (control || end.isFailure) release(k))
    }
    flow("hub", held = "paid") { (k, _) =>
      val hub = until(k, MergeHub.source[Int])
      def feed() = Source.never[Int].watchTermination()(Keep.right).to(hub).run()
      (if (control) feed() else after(600.millis)(feed())).onComplete(_ => release(k))
    }
  }
}
