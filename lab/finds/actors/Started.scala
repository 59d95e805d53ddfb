import org.apache.pekko.actor._
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.cluster.Cluster
import org.apache.pekko.cluster.sharding.typed.ShardingEnvelope
import org.apache.pekko.cluster.sharding.typed.scaladsl._
import org.apache.pekko.cluster.singleton._
import org.apache.pekko.cluster.typed.{ClusterSingleton, SingletonActor}
import scala.concurrent._

object Main extends Service {
  override def settings = s"""
    pekko.actor.provider = cluster
    pekko.remote.artery.canonical { hostname = 127.0.0.1, port = ${port + 50} }"""

  def play(flows: List[String]): Unit = {
    val up = Promise[Unit]()
    Cluster(system).registerOnMemberUp(up.success(()))
    Cluster(system).join(Cluster(system).selfAddress)
    Await.ready(up.future, timeout.duration)
    val started = new java.util.concurrent.CountDownLatch(5 * flows.size)
    for (flow <- flows; i <- 1 to 5; name = s"$flow-$i") oncePaid(s"$flow/$i") { k =>
      val worker = Behaviors.setup[Go] { _ => release(k); started.countDown(); Behaviors.ignore }
      def region = ClusterSharding(system.toTyped).init(Entity(EntityTypeKey[Go](name))(_ => worker))
      flow match {
        case _ if control => system.spawn(worker, name)
        case "typed" => ClusterSingleton(system.toTyped).init(SingletonActor(worker, name))
        case "classic" =>
          val settings = ClusterSingletonManagerSettings(system)
          system.actorOf(ClusterSingletonManager.props(PropsAdapter(worker), PoisonPill, settings), name)
        case "daemon" => ShardedDaemonProcess(system.toTyped).init[Go](name, 1, _ => worker)
        case "start-entity" => region ! StartEntity[Go]("a")
        case "first-message" => region ! ShardingEnvelope("a", Go(k))
      }
      expect(k, held = "paid", violated = "not-after")
    }
    started.await()
  }
}
