import org.apache.pekko.actor._

class Line(k: String) extends Actor {
  def receive = { case _ => throw new IllegalStateException }
  override def postRestart(failure: Throwable): Unit = if (Main.control) Main.release(k)
}

class Session(k: String) extends Actor {
  def receive = { case _ => }
  override def postRestart(failure: Throwable): Unit = if (!Main.control) Main.release(k)
}

class Gateway(k: String) extends Actor {
  override val supervisorStrategy = AllForOneStrategy() { case _ => SupervisorStrategy.Restart }
  context.actorOf(Props(new Session(k)))
  private val line = context.actorOf(Props(new Line(k)))
  def receive = { case message => line ! message }
}

object Main extends Case {
  def play(): Unit = for (i <- 1 to 10) {
    val k = s"gateway/$i"
    expect(k, held = "paid paid-cause")
    val gateway = system.actorOf(Props(new Gateway(k)))
    Thread.sleep(100)
    gateway ! Ack(k)
  }
}
