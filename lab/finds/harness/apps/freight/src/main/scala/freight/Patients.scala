package freight

import org.apache.pekko.actor._
import org.apache.pekko.cluster.sharding.{ClusterSharding, ClusterShardingSettings}
import org.apache.pekko.pattern.{BackoffOpts, BackoffSupervisor}
import scala.concurrent.duration._

final case class Visit(patient: String, visit: Int, crash: Boolean)
final case class Billed(visit: Int)

final class Patient extends Actor {
  def receive: Receive = { case Visit(_, visit, crash) =>
    if (crash) throw new IllegalStateException("the database is down")
    context.system.eventStream.publish(Billed(visit))
  }
}

/** Each entity throws once. With the argument "backoff" it has a backoff supervisor, as in Pekko's manual. */
object Patients {
  def main(args: Array[String]): Unit = Run.clustered { system =>
    val plain = Props(new Patient)
    val supervised = BackoffSupervisor.props(BackoffOpts.onFailure(plain, "child", 100.millis, 1.second, 0))
    val region = ClusterSharding(system).start(
      "Patient",
      if (args(0) == "backoff") supervised else plain,
      ClusterShardingSettings(system),
      { case visit: Visit => (visit.patient, visit) },
      _ => "1")
    for (crash <- List(true, false)) {
      for (i <- 1 to 10) region ! Visit(s"secret-id-$i", i, crash)
      Thread.sleep(3000)
    }
  }
}
