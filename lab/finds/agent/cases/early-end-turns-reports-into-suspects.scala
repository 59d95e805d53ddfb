import org.apache.pekko.actor.{Actor, Props}
import org.apache.pekko.pattern.ask
import org.apache.pekko.stream.scaladsl._
import scala.concurrent._
import scala.concurrent.duration._

class Echo extends Actor {
  def receive = { case number: Int => sender() ! number }
}

/** The ack is sent before the stream runs, and has nothing to do with it. So it is no cause of the release. */
object Main extends Case {
  def answers(count: Int) = {
    val echo = system.actorOf(Props(new Echo))
    Source(1 to count).mapAsync(1)(number => (echo ? number).mapTo[Int])
  }

  def race(name: String)(run: => Future[Any]): Unit = flow(name, violated = "paid") { (k, _) =>
    dock() ! Ack(k)
    run.foreach(_ => release(k))
  }

  def play(): Unit = {
    Await.result(Source.single(1).runWith(Sink.ignore), 20.seconds)
    race("async, and nothing dropped")((if (control) answers(8) else answers(8).async).take(3).runWith(Sink.seq))
    race("the 21st answer fits")(answers(25).filter(_ > (if (control) 3 else 20)).runWith(Sink.head))
  }
}
