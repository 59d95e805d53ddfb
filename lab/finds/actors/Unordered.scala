import org.apache.pekko.actor._
import org.apache.pekko.pattern.CircuitBreaker
import org.apache.pekko.persistence.PersistentActor
import scala.concurrent.Await
import scala.concurrent.duration._
import scala.util.Try

case class Paid(k: String)

class Doer(work: () => Any) extends Actor {
  def receive = { case _ => work() }
}

class Account(defers: Boolean) extends PersistentActor {
  def persistenceId = "account"
  def receiveRecover = { case _ => }
  def receiveCommand = { case event: Paid =>
    persist(event)(_ => context.stop(self))
    if (defers) deferAsync(event)(_ => ())
  }
}

/** No release comes after its ack. The script lets a pause end by making a file of its name. */
object Main extends Service {
  var own = "pekko.persistence.journal.plugin = pekko.persistence.journal.inmem"
  override def startsActorsFirst = false
  override def settings = own

  def inActor(work: => Any) =
    outside.execute(() => system.actorOf(Props(new Doer(() => work))) ! Go(""))

  def bind(offset: Int) = {
    own = s"pekko.actor.provider = remote, pekko.remote.artery.canonical {hostname = 127.0.0.1, port = ${port + offset}}"
    system
  }

  def play(role: List[String]): Unit = {
    def pause(name: String) = {
      say(name)
      while (!new java.io.File(role(1), name).exists) Thread.sleep(50)
    }
    role.head match {
      case "yard" =>
        val breaker = new CircuitBreaker(system.scheduler, 1, 5.seconds, 200.millis)
        def spawn() = Try(system.actorOf(Props(new Dock), "only"))
        pause("up")
        inActor(Try(breaker.withSyncCircuitBreaker(throw new Exception)))
        Thread.sleep(1500)
        inActor(breaker.withSyncCircuitBreaker(1))
        inActor(spawn())
        Thread.sleep(500)
        pause("acted")
        val flows = Map[String, () => Any](
          "plain" -> (() => ()),
          "breaker" -> (() => breaker.withSyncCircuitBreaker(1)),
          "spawn" -> (() => spawn()))
        for (number <- 1 to 10; (flow, use) <- flows) {
          oncePaid(s"$flow/$number")(_ => ())
          Thread.sleep(100)
          inActor { use(); release(s"$flow/$number") }
          Thread.sleep(100)
        }
      case "first" =>
        bind(30)
        for (number <- 1 to 10) inActor {
          val payment = system.actorOf(Props(new Payment))
          payment.tell(Capture(s"miss/$number"), system.actorOf(Props(new Dock)))
          payment ! PoisonPill
        }
        Thread.sleep(1000)
        sys.exit(0)
      case "successor" => bind(30)
      case "finder" =>
        bind(31)
        for (number <- 1 to 10) inActor {
          val never = system.actorSelection(s"pekko://cases@127.0.0.1:${port + 30}/user/never$number")
          never.resolveOne().failed.foreach(_ => release(s"miss/$number"))
        }
        Thread.sleep(4000)
      case "bank" =>
        system.actorOf(Props(new Account(!control))) ! Paid("1")
        Thread.sleep(3000)
        Await.ready(system.terminate(), timeout.duration)
        sys.exit(0)
    }
  }
}
