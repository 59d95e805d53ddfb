import org.apache.pekko.pattern.CircuitBreaker
import scala.concurrent.Future
import scala.concurrent.duration._

object Main extends Case {
  def play(): Unit =
    flow("open-breaker", held = "paid") { (k, _) =>
      val breaker = CircuitBreaker(system.scheduler, 1, 5.seconds, 1.minute)
      if (control) dock() ! Ack(k)
      lookUp(300).flatMap(_ => breaker.withCircuitBreaker(Future.unit).failed).foreach(_ => release(k))
      dock() ! Ack(k)
      breaker.fail()
    }
}
