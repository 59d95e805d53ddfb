package freight.namesakes

import freight.{Run, Sink}
import org.apache.pekko.actor.{Actor, ActorRef, Props}

case object Done

/** It acknowledges with Pekko's Done, and never says that it has finished with its own. */
class Packer(next: ActorRef) extends Actor {
  def receive = {
    case "finish" => next ! Done
    case _        => next ! org.apache.pekko.Done
  }
}

object Namesakes extends App {
  Run() { system =>
    val sink = system.actorOf(Props[Sink]())
    val packer = system.actorOf(Props(new Packer(sink)))
    for (_ <- 1 to 10) packer ! "pack"
  }
}
