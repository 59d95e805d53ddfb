import java.util.concurrent.CountDownLatch
import org.apache.pekko.actor._

/** Sends the Ack, and stops. */
class Till(k: String, dock: ActorRef) extends Actor {
  dock ! Ack(k)
  context.stop(self)
  def receive = { case _ => }
}

/** A parent finds its child gone, after 40,000 other actors have ended. In the control 400 have. */
object Main extends Case {
  def play(): Unit = {
    val itsDock = dock()
    val parent = system.actorOf(Props(new Actor {
      context.actorOf(Props(new Till("late/1", itsDock)), "till")
      def receive = { case _ => if (context.child("till").isEmpty) release("late/1") }
    }))
    expect("late/1", "paid")
    Thread.sleep(500)
    for (_ <- 1 to (if (control) 4 else 400)) {
      val ended = new CountDownLatch(100)
      for (_ <- 1 to 100) system.actorOf(Props(new Actor {
        context.stop(self)
        def receive = { case _ => }
        override def postStop() = ended.countDown()
      }))
      ended.await()
      Thread.sleep(10)
    }
    parent ! "look"
  }
}
