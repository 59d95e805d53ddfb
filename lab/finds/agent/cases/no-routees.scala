import org.apache.pekko.actor._
import org.apache.pekko.actor.typed.receptionist.ServiceKey
import org.apache.pekko.actor.typed.scaladsl.Routers
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.routing.RoundRobinGroup

/** Broken: a group router has no routees, and drops the request. The control's is a classic one. */
object Main extends Case {
  def play(): Unit = {
    val lost = new java.util.concurrent.atomic.AtomicInteger
    val listener = system.actorOf(Props(new Actor { def receive = { case _ => lost.incrementAndGet() } }))
    system.eventStream.subscribe(listener, classOf[AllDeadLetters])
    flow("group", violated = "not-lost") { (k, context) =>
      if (control) context.actorOf(RoundRobinGroup(List("/user/nobody")).props()) ! Capture(k)
      else context.spawnAnonymous(Routers.group(ServiceKey[Capture]("payments"))) ! Capture(k)
    }
    Thread.sleep(1000)
    println(s"note\tPekko published ${lost.get} dead letters")
    require(lost.get == 10)
  }
}
