import org.apache.pekko.actor._
import org.apache.pekko.cluster.Cluster
import org.apache.pekko.cluster.sharding.ShardRegion.ExtractEntityId
import org.apache.pekko.cluster.sharding._
import org.apache.pekko.pattern.ask
import scala.concurrent.Await
import scala.concurrent.duration._

object WithId {
  def unapply(message: Any): Option[(String, Any)] = message match {
    case capture: Capture => Some((capture.k, capture))
    case _ => None
  }
}

/** Each extractor leaves its command whole. The releases have nothing to do with sharding. */
object Main extends Case {
  override def settings = s"""
    pekko.actor.provider = cluster
    pekko.remote.artery.canonical { hostname = 127.0.0.1, port = ${sys.env("PORT").toInt + 8} }"""

  val plain: ExtractEntityId = { case it: Capture => (it.k, it) }
  val commands: PartialFunction[Any, Capture] = { case it: Capture => it }
  val extractors = List[(String, ExtractEntityId)](
    "unapply" -> { case WithId(id, message) => (id, message) },
    "andThen" -> commands.andThen((it: Capture) => (it.k, it)),
    "worked-out-id" -> { case it: Capture => it.k.split('/').toList.map(_.trim).take(2).mkString("-") -> it },
    "unlift" -> Function.unlift(WithId.unapply _)
  )

  def play(): Unit = {
    Cluster(system).join(Cluster(system).selfAddress)
    val regions = for ((name, extractor) <- extractors) yield name -> ClusterSharding(system).start(
      name, Props(new Payment), ClusterShardingSettings(system), if (control) plain else extractor, _ => "7")
    Thread.sleep(8000)
    for ((name, region) <- regions) {
      val began = System.nanoTime
      Await.result(region ? Capture(name), 10.seconds)
      println(s"note\t$name: the first command took ${(System.nanoTime - began) / 1000000} ms")
      flow(name, violated = "paid")((k, _) => release(k))
      Thread.sleep(3000)
    }
  }
}
