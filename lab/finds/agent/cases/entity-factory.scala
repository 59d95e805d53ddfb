import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.cluster.Cluster
import org.apache.pekko.cluster.sharding.typed.scaladsl._
import scala.concurrent._
import scala.concurrent.duration._

/** A typed entity's factory sends, for a first message that comes after an ack. */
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
    val made = new java.util.concurrent.CountDownLatch(10)
    def cart(k: String) = { release(k); made.countDown(); Behaviors.ignore[String] }
    val carts = EntityTypeKey[String]("Cart")
    val sharding = ClusterSharding(system.toTyped)
    sharding.init(Entity(carts)(it => if (control) Behaviors.setup[String](_ => cart(it.entityId)) else cart(it.entityId)))
    flow("factory", held = "paid", violated = "unpaid") { (k, _) =>
      dock() ! Ack(k)
      sharding.entityRefFor(carts, k) ! "open"
    }
    made.await()
  }
}
