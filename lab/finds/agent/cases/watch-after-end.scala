import org.apache.pekko.actor._
import org.apache.pekko.pattern.after
import org.apache.pekko.stream.OverflowStrategy
import org.apache.pekko.stream.scaladsl._
import scala.concurrent.Future
import scala.concurrent.duration._

/** The Ack ends a stream, whose reference is watched afterwards. The control watches first. */
object Main extends Case {
  def play(): Unit =
    flow("watch", held = "paid") { (k, _) =>
      val reference = Source.actorRef[Ack](PartialFunction.empty, PartialFunction.empty, 4, OverflowStrategy.fail).take(1).to(Sink.ignore).run()
      payment().tell(Capture(k, 100), reference)
      def watcher = Props(new Actor {
        context.watch(reference)
        def receive = { case Terminated(_) => release(k) }
      })
      after((if (control) 0 else 600).millis)(Future(system.actorOf(watcher)))
    }
}
