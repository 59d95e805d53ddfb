import org.apache.pekko.actor.typed.delivery.ConsumerController.{Delivery, SequencedMessage}
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.cluster.Cluster
import org.apache.pekko.cluster.sharding.ShardRegion.StartEntity
import org.apache.pekko.cluster.sharding.typed.delivery.ShardingConsumerController
import org.apache.pekko.cluster.sharding.typed.scaladsl._
import scala.concurrent._
import scala.concurrent.duration._

/** The function that makes a sharded consumer waits for an ack. Then it or the consumer releases. The control waits in the consumer's set-up. */
object Main extends Case {
  override def settings = s"""
    pekko.actor.provider = cluster
    pekko.remote.artery.canonical { hostname = 127.0.0.1, port = ${sys.env("PORT").toInt + 9} }"""

  def play(): Unit = {
    val up = Promise[Unit]()
    Cluster(system).registerOnMemberUp(up.success(()))
    Cluster(system).join(Cluster(system).selfAddress)
    Await.ready(up.future, 30.seconds)
    Thread.sleep(3000)
    val made = new java.util.concurrent.CountDownLatch(20)
    val itsDock = dock()
    def consumer(k: String) = {
      Await.result(capture(k), 10.seconds)
      if (k.startsWith("function")) itsDock ! Release(k)
      Behaviors.setup[Delivery[String]] { _ =>
        if (k.startsWith("consumer")) itsDock ! Release(k)
        made.countDown()
        Behaviors.ignore
      }
    }
    val region = ClusterSharding(system.toTyped).init(Entity(EntityTypeKey[SequencedMessage[String]]("Cart")) { it =>
      ShardingConsumerController[String, Delivery[String]](_ => if (control) Behaviors.setup(_ => consumer(it.entityId)) else consumer(it.entityId))
    })
    for (name <- List("function", "consumer")) flow(name, held = "paid", violated = "unpaid")((k, _) => region.toClassic ! StartEntity(k))
    made.await()
  }
}
