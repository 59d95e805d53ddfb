import org.apache.pekko.actor._

class Mortal(inPostStop: Boolean, limit: Int) extends Actor {
  def receive = { case _ => if (inPostStop) context.stop(self) else Main.broken() }
  override def postStop(): Unit = if (inPostStop) Main.broken()
}

/** Each actor throws once: in its Props, or in postStop. In the control it throws in its handler. */
object Main extends Case {
  def broken(): Int = throw new IllegalStateException("the database is down")

  def play(): Unit = for (i <- 1 to 10) {
    expect(s"props-$i", violated = "nothing-fails")
    system.actorOf(Props(new Mortal(false, if (control) 1 else broken())), s"props-$i") ! "work"
    expect(s"post-stop-$i", violated = "nothing-fails")
    system.actorOf(Props(new Mortal(!control, 1)), s"post-stop-$i") ! "work"
  }
}
