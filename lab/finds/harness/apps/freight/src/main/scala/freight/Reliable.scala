package freight

import org.apache.pekko.actor.typed.delivery.ConsumerController
import org.apache.pekko.actor.typed.eventstream.EventStream
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.actor.typed.{ActorRef, Behavior}
import org.apache.pekko.cluster.sharding.typed.ShardingEnvelope
import org.apache.pekko.cluster.sharding.typed.delivery.{ShardingConsumerController, ShardingProducerController}
import org.apache.pekko.cluster.sharding.typed.scaladsl.{ClusterSharding, Entity, EntityTypeKey}

final case class TopUp(wallet: String, receipt: Int)
final case class ToppedUp(wallet: String, receipt: Int)

object Wallet {
  def apply(): Behavior[TopUp] = Behaviors.receive { (context, topUp) =>
    context.system.eventStream ! EventStream.Publish(ToppedUp(topUp.wallet, topUp.receipt))
    Behaviors.same
  }

  def apply(controller: ActorRef[ConsumerController.Start[TopUp]]): Behavior[ConsumerController.Delivery[TopUp]] =
    Behaviors.setup { context =>
      controller ! ConsumerController.Start(context.self)
      Behaviors.receiveMessage { delivery =>
        context.system.eventStream ! EventStream.Publish(ToppedUp(delivery.message.wallet, delivery.message.receipt))
        delivery.confirmTo ! ConsumerController.Confirmed
        Behaviors.same
      }
    }
}

/** Ten wallets are topped up. With the argument "reliable" it is done as in Pekko's manual on reliable delivery. */
object Reliable {
  def main(args: Array[String]): Unit = Run.clustered { system =>
    val sharding = ClusterSharding(system.toTyped)
    val topUps = (1 to 10).map(i => ShardingEnvelope(s"secret-id-$i", TopUp(s"secret-id-$i", i))).toList
    if (args(0) == "reliable") {
      val key = EntityTypeKey[ConsumerController.SequencedMessage[TopUp]]("Wallet")
      val region = sharding.init(Entity(key)(_ => ShardingConsumerController[TopUp, ConsumerController.Delivery[TopUp]](Wallet(_))))
      val producer = system.spawn(ShardingProducerController[TopUp]("shop", region, None), "producer")
      def sending(left: List[ShardingEnvelope[TopUp]]): Behavior[ShardingProducerController.RequestNext[TopUp]] =
        Behaviors.receiveMessage { next =>
          left.headOption.foreach(next.sendNextTo ! _)
          sending(left.drop(1))
        }
      producer ! ShardingProducerController.Start(system.spawn(sending(topUps), "shop"))
    } else {
      val region = sharding.init(Entity(EntityTypeKey[TopUp]("Wallet"))(_ => Wallet()))
      topUps.foreach(region ! _)
    }
    Thread.sleep(4000)
  }
}
