import org.apache.pekko.actor._
import org.apache.pekko.cluster.Cluster
import org.apache.pekko.cluster.sharding._

/** An ordinary command. The extractor leaves it whole. */
case class Book(id: String, receipt: Ack)

object Main extends Service {
  override def settings = s"""
    pekko.actor.provider = cluster
    pekko.remote.artery.canonical { hostname = 127.0.0.1, port = ${port + 40} }"""

  def play(role: List[String]): Unit = {
    Cluster(system).join(Cluster(system).selfAddress)
    val region = ClusterSharding(system).start(
      "Ledger", Props(new Dock), ClusterShardingSettings(system),
      { case book: Book => (book.id, book); case go: Go => (go.k, go) },
      { case book: Book => book.id; case go: Go => go.k })
    if (control) for (i <- 1 to 5) region ! Go(s"$i")
    Thread.sleep(5000)
    for (i <- 1 to 5) {
      oncePaid(s"paid/$i") { k => region ! Book(s"$i", Ack(k)); release(k) }
      expect(s"paid/$i", held = "paid paid-cause", violated = "not-caused")
      Thread.sleep(500)
      release(s"unpaid/$i")
      expect(s"unpaid/$i", violated = "paid paid-cause")
    }
    Thread.sleep(12000)
    release("later/1")
    expect("later/1", violated = "paid paid-cause")
  }
}
