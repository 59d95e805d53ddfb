import org.apache.pekko.actor._
import org.apache.pekko.cluster.Cluster
import org.apache.pekko.cluster.sharding._
import org.apache.pekko.routing.RoundRobinPool

/** Each entity of the type Desk is a pool of payments. In the control it is one payment. */
object Main extends Case {
  override def settings = s"""
    pekko.actor.provider = cluster
    pekko.remote.artery.canonical { hostname = 127.0.0.1, port = ${sys.env("PORT").toInt + 8} }"""

  def play(): Unit = {
    Cluster(system).join(Cluster(system).selfAddress)
    val one = Props(new Payment)
    val entityOf: ShardRegion.ExtractEntityId = { case capture: Capture => (capture.k, capture) }
    val desks = ClusterSharding(system).start(
      "Desk", if (control) one else RoundRobinPool(2).props(one), ClusterShardingSettings(system), entityOf, _ => "7")
    Thread.sleep(5000)
    flow("pool", held = "by-the-desk")((k, _) => desks.tell(Capture(k), dock()))
  }
}
