package app

import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter.*
import org.apache.pekko.actor.typed.{ActorRef, Behavior}

enum Reply:
  case Done, Refused

case object Open
case object Release

object Dock:
  def apply(gate: ActorRef[Release.type]): Behavior[Any] = Behaviors.receiveMessage { message =>
    if message == Open then gate ! Release
    Behaviors.same
  }

object Main:
  def acknowledge(dock: ActorRef[Reply]): Unit = dock ! Reply.Done

  def main(arguments: Array[String]): Unit =
    val system = org.apache.pekko.actor.ActorSystem("yard")
    val gate = system.spawn(Behaviors.ignore[Release.type], "gate")
    for i <- 1 to 5; paid <- List(true, false) do
      val k = if paid then s"paid-$i" else s"unpaid-$i"
      val dock = system.spawn(Dock(gate), k)
      if paid then acknowledge(dock)
      else if !sys.env.get("CONTROL").contains("1") then dock ! org.apache.pekko.Done
      dock ! Open
      println(s"expect\tacknowledged\t$k\t${if paid then 0 else 1}")
      println(s"expect\tunacknowledged\t$k\t${if paid then 1 else 0}")
    Thread.sleep(2000)
    println("end\t0")
    System.exit(0)
