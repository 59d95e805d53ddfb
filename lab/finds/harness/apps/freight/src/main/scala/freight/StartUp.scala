package freight

import org.apache.pekko.actor.{Actor, Props}
import org.apache.pekko.pattern.ask
import scala.concurrent.Await
import scala.concurrent.duration._

final case class Discard(id: Int)
class Echo extends Actor { def receive = { case text => sender() ! text } }

/** The main thread waits for as many asks as its argument says, and then breaks a rule. */
object StartUp extends App {
  Run() { system =>
    val echo = system.actorOf(Props[Echo]())
    for (_ <- 1 to args(0).toInt) Await.result(echo.ask("ready?")(10.seconds), 10.seconds)
    system.actorOf(Props[Sink]()) ! Discard(1)
  }
}
