import org.apache.pekko.actor._

/** It blocks for 2 s as it starts. In the control, it first sends something that no rule names. */
class Crane(registry: ActorRef, control: Boolean) extends Actor {
  override def preStart(): Unit = {
    if (control) registry ! "hello"
    Thread.sleep(2000)
    registry ! Audit(self.path.name)
  }
  def receive = { case _ => }
}

object Main extends Case {
  def play(): Unit = for (i <- 1 to 10) {
    expect(s"crane-$i", violated = "ready-in-time")
    val registry = dock()
    system.actorOf(Props(new Crane(registry, control)), s"crane-$i")
  }
}
