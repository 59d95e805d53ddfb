import org.apache.pekko.actor._
import org.apache.pekko.testkit.TestActorRef

/** A unit test hands an actor its message by TestActorRef.receive. The control uses tell. */
object Main extends Case {
  def play(): Unit =
    for (i <- 1 to 10) {
      val k = s"receive/$i"
      expect(k, violated = "no-ack no-release")
      val itsDock = dock()
      val shipment = TestActorRef(new Shipment(itsDock))
      if (control) shipment ! Ack(k) else shipment.receive(Ack(k))
    }
}
