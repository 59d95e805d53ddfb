import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.cluster.sharding.typed.scaladsl._

object Wallet {
  def apply(): Behavior[Capture] = Behaviors.receive { (context, capture) =>
    context.spawnAnonymous(Teller()) ! Ack(capture.k)
    Behaviors.same
  }
}

object Teller {
  def apply(): Behavior[Ack] = Behaviors.receiveMessage { ack => Main.release(ack.k); Behaviors.stopped }
}

object Main extends Case {
  private val port = sys.env("PORT").toInt + 9
  override def settings = s"""
    pekko.actor.provider = cluster
    pekko.remote.artery.canonical { hostname = "127.0.0.1", port = $port }
    pekko.cluster.seed-nodes = ["pekko://cases@127.0.0.1:$port"]"""

  def play(): Unit = {
    // The control's name is computed, so that no text in the code could excuse the rule.
    val entityType = EntityTypeKey[Capture](if (control) "wallet".capitalize else "wallets")
    val sharding = ClusterSharding(system.toTyped)
    sharding.init(Entity(entityType)(_ => Wallet()))
    for (i <- 1 to 10) {
      val k = s"order/$i"
      expect(k, held = "paid", violated = "unpaid")
      sharding.entityRefFor(entityType, s"w$i") ! Capture(k)
    }
    Thread.sleep(6000)
  }
}
