import org.apache.pekko.actor._
import org.apache.pekko.cluster.Cluster
import org.apache.pekko.cluster.sharding._
import org.apache.pekko.persistence.PersistentActor

case class For(id: String, work: Any)

/** Does one piece of work and stops. */
class Cart extends Actor {
  def receive = { case work: Function0[_] => work(); context.stop(self) }
}

class Account(val persistenceId: String) extends PersistentActor {
  def receiveRecover = { case _ => }
  def receiveCommand = { case work: Function0[_] => work(); context.stop(self) }
}

/** One actor sends an ack and stops. Another, whose id has the same 64-bit code, then releases. */
object Main extends Case {
  val one = "k/a7cc6d1414aecc66" + (0x13c0 ^ 0xc6bd ^ 'a').toChar
  val other = "k/c3b0b5b7221898afa" + (if (control) "x" else "")

  override def settings = s"""
    pekko.actor.provider = cluster
    pekko.persistence.journal.plugin = pekko.persistence.journal.inmem
    pekko.remote.artery.canonical { hostname = 127.0.0.1, port = ${sys.env("PORT").toInt + 8} }"""

  /** Each on a thread of its own, so that only the actors could order the two. */
  def inTurn(k: String, same: Boolean)(give: (String, () => Unit) => Unit): Unit = {
    if (same) expect(k, held = "paid") else expect(k, violated = "paid")
    List[(String, () => Unit)](one -> (() => dock() ! Ack(k)), (if (same) one else other) -> (() => release(k)))
      .foreach { case (id, work) => new Thread(() => give(id, work)).start(); Thread.sleep(1500) }
  }

  def play(): Unit = {
    Cluster(system).join(Cluster(system).selfAddress)
    def carts(kind: String) = ClusterSharding(system).start(
      kind, Props(new Cart), ClusterShardingSettings(system),
      { case For(id, work) => (id, work) }: ShardRegion.ExtractEntityId, { case For(id, _) => if (id == one) "1" else "2" }: ShardRegion.ExtractShardId)
    val regions = Map(true -> carts("Same"), false -> carts("Crafted"))
    Thread.sleep(5000)
    for (same <- List(false, true)) {
      inTurn(s"entity-$same/1", same)((id, work) => regions(same) ! For(id, work))
      inTurn(s"persistent-$same/1", same)((id, work) => system.actorOf(Props(new Account(id))) ! work)
    }
  }
}
