import org.apache.pekko.actor._
import org.apache.pekko.cluster.Cluster
import org.apache.pekko.cluster.sharding.{ClusterSharding, ShardRegion}
import org.apache.pekko.pattern.{after, ask}
import org.apache.pekko.routing.{GetRoutees, RoundRobinPool, Routees}
import scala.concurrent.Future
import scala.concurrent.duration._

/** Sends the Ack, and stops. In the control it says so too. */
class Till extends Actor {
  def receive = {
    case (_, k: String) =>
      Main.dock() ! Ack(k)
      if (Main.control) sender() ! "paid"
      context.stop(self)
  }
}

/** An entity or a routee is found gone, and only then is there a release. */
object Main extends Case {
  override def settings = s"""
    pekko.actor.provider = cluster
    pekko.remote.artery.canonical { hostname = 127.0.0.1, port = ${sys.env("PORT").toInt + 9} }"""

  private def paid(name: String, relay: String => ActorRef)(isGone: (ActorRef, String) => Future[Boolean]) =
    flow(name, held = "paid") { (k, _) =>
      val (id, its) = (k.replace('/', '-'), relay(k))
      val told = if (control) its ? (id -> k) else Future.successful(its.tell(id -> k, dock()))
      told.flatMap(_ => after(1.second)(isGone(its, id))).foreach(if (_) release(k))
    }

  def play(): Unit = {
    Cluster(system).join(Cluster(system).selfAddress)
    val entities: ShardRegion.ExtractEntityId = { case message @ (id: String, _) => (id, message) }
    val region = ClusterSharding(system).start("Till", Props(new Till), entities, (_: Any) => "1")
    Thread.sleep(6000)
    if (sys.env.contains("SELECTION")) selection(region) else questions(region)
  }

  private def selection(region: ActorRef): Unit =
    paid("selection", _ => region) { (_, id) =>
      system.actorSelection(s"/system/sharding/Till/1/$id").resolveOne().failed.map(_ => true)
    }

  private def questions(region: ActorRef): Unit = {
    paid("regionState", _ => region) { (_, id) =>
      (region ? ShardRegion.GetShardRegionState).mapTo[ShardRegion.CurrentShardRegionState].map(!_.shards.exists(_.entityIds(id)))
    }
    paid("routees", _ => system.actorOf(RoundRobinPool(2).props(Props(new Till)))) { (pool, _) =>
      (pool ? GetRoutees).mapTo[Routees].map(_.routees.size == 1)
    }
  }
}
