package app

import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter.*
import org.apache.pekko.actor.typed.{ActorRef, Behavior}

case class Capture(k: String, replyTo: ActorRef[Ack])
case class Ack(k: String)
case class Release(k: String)

trait Payments:
  object Till:
    def partial: Behavior[Capture] = Behaviors.receiveMessagePartial { case Capture(k, replyTo) =>
      replyTo ! Ack(k)
      Behaviors.same
    }
    def total: Behavior[Capture] = Behaviors.receiveMessage { case Capture(k, replyTo) =>
      replyTo ! Ack(k)
      Behaviors.same
    }

object Shipment:
  def apply(gate: ActorRef[Release]): Behavior[Ack] = Behaviors.receiveMessage { ack =>
    gate ! Release(ack.k)
    Behaviors.same
  }

object Main extends Payments:
  def main(arguments: Array[String]): Unit =
    val system = org.apache.pekko.actor.ActorSystem("yard")
    val gate = system.spawn(Behaviors.ignore[Release], "gate")
    val till = system.spawn(if sys.env.get("CONTROL").contains("1") then Till.total else Till.partial, "till")
    for i <- 1 to 5 do
      val k = s"paid-$i"
      till ! Capture(k, system.spawn(Shipment(gate), k))
      println(s"expect\tpaid\t$k\t0")
      println(s"expect\tunpaid\t$k\t1")
    Thread.sleep(2000)
    println("end\t0")
    System.exit(0)
