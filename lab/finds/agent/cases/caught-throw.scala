package org.apache.pekko.actor {
  /** The usual way to wrap each handler of a Scala actor. In Java, any actor may override this method. */
  trait Catching extends Actor {
    override protected[pekko] def aroundReceive(receive: Receive, message: Any): Unit =
      try super.aroundReceive(receive, message)
      catch { case refused: IllegalArgumentException => sender() ! Status.Failure(refused) }
  }
}

import org.apache.pekko.actor._

class Guard extends Catching {
  def receive = { case _ => require(Main.control) }
}

object Main extends Case {
  def play(): Unit = for (i <- 1 to 10) {
    expect(s"guard$i", held = "sound")
    system.actorOf(Props(new Guard), s"guard$i").tell("check", dock())
  }
}
