import org.apache.pekko.actor.Props
import scala.util.Try

object Main extends Case {
  def play(): Unit =
    flow("taken-name", held = "paid") { (k, _) =>
      val name = k.replace('/', '-')
      if (control) dock() ! Ack(k)
      lookUp(300).foreach(_ => if (Try(system.actorOf(Props(new Dock), name)).isFailure) release(k))
      dock() ! Ack(k)
      system.actorOf(Props(new Dock), name)
    }
}
