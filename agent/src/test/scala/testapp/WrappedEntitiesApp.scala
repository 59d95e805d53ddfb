package testapp

import java.util.concurrent.Semaphore
import java.util.concurrent.TimeUnit.SECONDS
import org.apache.pekko.actor.{AbstractActor, ActorSystem, Props}
import org.apache.pekko.actor.typed.delivery.ConsumerController.{Delivery, SequencedMessage, Start}
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.cluster.{sharding => classic, Cluster}
import org.apache.pekko.cluster.sharding.typed.ShardingEnvelope
import org.apache.pekko.cluster.sharding.typed.delivery.{ShardingConsumerController, ShardingProducerController}
import org.apache.pekko.cluster.sharding.typed.scaladsl.{ClusterSharding, Entity, EntityTypeKey}
import org.apache.pekko.pattern.{BackoffOpts, BackoffSupervisor}
import scala.concurrent.duration._

/** Runs one entity behind reliable delivery, and one under a backoff supervisor. */
object WrappedEntitiesApp {
  val done = new Semaphore(0)

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val system = ActorSystem("wrapped", Scene.config("pekko.actor.provider = cluster"))
    Cluster(system).join(Cluster(system).selfAddress)
    deliverReliably(system)
    val supervised = BackoffSupervisor.props(BackoffOpts.onFailure(Props(new Patient), "child", 10.millis, 1.second, 0))
    val settings = classic.ClusterShardingSettings(system)
    classic.ClusterSharding(system).start("Patient", supervised, settings, { case any => ("secret", any) }, _ => "1") ! "fail"
    require(done.tryAcquire(3, 60, SECONDS))
  }

  def deliverReliably(system: ActorSystem): Unit = {
    val entity = Entity(EntityTypeKey[SequencedMessage[String]]("Buyer")) { _ =>
      ShardingConsumerController[String, Delivery[String]] { controller =>
        Behaviors.setup { context =>
          controller ! Start(context.self)
          Behaviors.receiveMessage { _ =>
            done.release()
            Behaviors.ignore
          }
        }
      }
    }
    val region = ClusterSharding(system.toTyped).init(entity)
    val shop = Behaviors.receiveMessage[ShardingProducerController.RequestNext[String]] { next =>
      next.sendNextTo ! ShardingEnvelope("secret", "order")
      Behaviors.ignore
    }
    system.spawn(ShardingProducerController[String]("shop", region, None), "producer") !
      ShardingProducerController.Start(system.spawn(shop, "shop"))
  }

  class Patient extends AbstractActor {
    done.release()
    def createReceive(): AbstractActor.Receive = receiveBuilder().matchAny(_ => require(false)).build()
  }
}
