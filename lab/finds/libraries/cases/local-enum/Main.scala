package app

import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter.*

enum Command:
  case Open, Shut

object Dock:
  def apply() = Behaviors.receiveMessage[Any](_ => Behaviors.same)

object Main:
  def main(arguments: Array[String]): Unit =
    enum Order:
      case Open, Shut
    val system = org.apache.pekko.actor.ActorSystem("yard")
    for i <- 1 to 5 do
      val k = s"dock-$i"
      system.spawn(Dock(), k) ! (if sys.env.get("CONTROL").contains("1") then Command.Open else Order.Open)
      println(s"expect\tstays-shut\t$k\t1")
    Thread.sleep(2000)
    println("end\t0")
    System.exit(0)
